#include "textflag.h"

// func prefetchLines(start unsafe.Pointer, size uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $~63, R0

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET

// func prefetchRanges(ranges *memoryRange, count uint)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-16
	MOVD ranges+0(FP), R2
	MOVD count+8(FP), R3

nextRange:
	MOVD (R2), R0
	MOVD 8(R2), R1
	ADD  R0, R1
	AND  $~63, R0

nextLine:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  nextLine
	ADD  $16, R2
	SUB  $1, R3
	CBNZ R3, nextRange
	RET
