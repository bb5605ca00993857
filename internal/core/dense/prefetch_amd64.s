#include "textflag.h"

// func prefetchLines(start unsafe.Pointer, size uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $~63, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop
	RET

// func prefetchRanges(ranges *memoryRange, count uint)
TEXT ·prefetchRanges(SB), NOSPLIT, $0-16
	MOVQ ranges+0(FP), SI
	MOVQ count+8(FP), CX

nextRange:
	MOVQ (SI), AX
	MOVQ 8(SI), BX
	ADDQ AX, BX
	ANDQ $~63, AX

nextLine:
	PREFETCHT1 (AX) // A burst of PREFETCHT0 overruns the first-level cache, and most lines then miss anyway.
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         nextLine
	ADDQ       $16, SI
	DECQ       CX
	JNZ        nextRange
	RET
