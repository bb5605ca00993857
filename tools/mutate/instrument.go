package main

import (
	"bytes"
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"strings"
)

const probeImportPath = "github.com/kaldera-market/kaldera/tools/mutate/probe"

type mutant struct {
	id   int
	path string
	line int
	// key identifies the mutant without a line number, so it outlasts edits to other functions.
	key string
}

var binaryMutations = map[token.Token]struct{ function, description string }{
	token.LSS: {"IsLess", "boundary"},
	token.LEQ: {"IsAtMost", "boundary"},
	token.GTR: {"IsGreater", "boundary"},
	token.GEQ: {"IsAtLeast", "boundary"},
	token.ADD: {"Add", "left"},
	token.SUB: {"Subtract", "left"},
	token.MUL: {"Multiply", "left"},
	token.QUO: {"Divide", "left"},
}

// instrumenter wraps the nodes of one file in probe calls. It adds no line break, so positions in
// test output remain valid. The maps are indexed by byte offset.
type instrumenter struct {
	file     *token.File
	source   []byte
	info     *types.Info
	function string
	mutants  []mutant

	keyCounts map[string]int
	prefixes  map[int]string
	suffixes  map[int]string
	isDeleted map[int]bool
}

// instrumentFile returns the instrumented source, and mutants with those of the file appended.
func instrumentFile(file *token.File, syntax *ast.File, source []byte, info *types.Info, mutants []mutant) ([]byte, []mutant) {
	in := instrumenter{
		file: file, source: source, info: info, mutants: mutants,
		keyCounts: map[string]int{}, prefixes: map[int]string{}, suffixes: map[int]string{}, isDeleted: map[int]bool{},
	}
	for _, declaration := range syntax.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok && function.Body != nil {
			in.function = function.Name.Name
			ast.Inspect(function.Body, in.visitNode)
		}
	}
	if len(in.mutants) > len(mutants) {
		in.wrapNode(syntax.Name, "", fmt.Sprintf("; import _probe %q", probeImportPath))
	}
	var output bytes.Buffer
	for offset, character := range source {
		output.WriteString(in.suffixes[offset] + in.prefixes[offset])
		if !in.isDeleted[offset] {
			output.WriteByte(character)
		}
	}
	return output.Bytes(), in.mutants
}

func (in *instrumenter) visitNode(node ast.Node) bool {
	if expression, ok := node.(ast.Expr); ok && in.isConstant(expression) {
		return false
	}
	switch node := node.(type) {
	case *ast.BlockStmt:
		in.removeStatements(node.List)
	case *ast.CaseClause:
		in.forceConditions(node.List, false)
		in.removeStatements(node.Body)
	case *ast.IfStmt:
		in.forceConditions([]ast.Expr{node.Cond}, false, true)
	case *ast.ReturnStmt:
		in.forceConditions(node.Results, false, true)
	case *ast.AssignStmt:
		in.forceConditions(node.Rhs, false, true)
	case *ast.KeyValueExpr:
		in.forceConditions([]ast.Expr{node.Value}, false, true)
	case *ast.BinaryExpr:
		in.mutateBinary(node)
	case *ast.CallExpr:
		in.mutateMinMax(node)
	}
	return true
}

func (in *instrumenter) removeStatements(statements []ast.Stmt) {
	for _, statement := range statements {
		if in.isRemovable(statement) {
			in.wrapNode(statement, fmt.Sprintf("if !_probe.IsSelected(%d) { ", in.addMutant(statement, "remove")), " }")
		}
	}
}

// isRemovable excludes declarations and panics, without which a function may not compile.
func (in *instrumenter) isRemovable(statement ast.Stmt) bool {
	switch statement := statement.(type) {
	case *ast.AssignStmt:
		return statement.Tok != token.DEFINE
	case *ast.ExprStmt:
		return !strings.HasPrefix(in.getText(statement), "panic(")
	case *ast.IncDecStmt, *ast.DeferStmt:
		return true
	}
	return false
}

// forceConditions adds one mutant for each Boolean in expressions and each of values.
func (in *instrumenter) forceConditions(expressions []ast.Expr, values ...bool) {
	for _, expression := range expressions {
		if in.isConstant(expression) || !in.hasType(expression, types.IsBoolean) {
			continue
		}
		for _, value := range values {
			id := in.addMutant(expression, fmt.Sprint(value))
			in.wrapNode(expression, fmt.Sprintf("_probe.Replace(%d, %t, ", id, value), ")")
		}
	}
}

func (in *instrumenter) mutateBinary(node *ast.BinaryExpr) {
	if node.Op == token.LAND || node.Op == token.LOR {
		in.forceConditions([]ast.Expr{node.X, node.Y}, node.Op == token.LAND)
		return
	}
	mutation, ok := binaryMutations[node.Op]
	if !ok || !in.hasType(node.X, types.IsInteger) || in.hasShiftedConstant(node) {
		return
	}
	in.wrapNode(node, fmt.Sprintf("_probe.%s(%d, ", mutation.function, in.addMutant(node, mutation.description)), ")")
	in.replaceText(node.OpPos, node.Op.String(), ",")
}

func (in *instrumenter) mutateMinMax(call *ast.CallExpr) {
	name := in.getText(call.Fun)
	function, ok := map[string]string{"min": "GetMin", "max": "GetMax"}[name]
	if !ok || len(call.Args) != 2 || in.hasShiftedConstant(call) {
		return
	}
	id := in.addMutant(call, "left")
	in.addMutant(call, "right")
	in.replaceText(call.Pos(), name+"(", fmt.Sprintf("_probe.%s(%d, ", function, id))
}

// hasShiftedConstant finds expressions such as 1<<n. They take their type from their context, which
// a generic call would change.
func (in *instrumenter) hasShiftedConstant(root ast.Node) bool {
	for node := range ast.Preorder(root) {
		shift, ok := node.(*ast.BinaryExpr)
		if ok && (shift.Op == token.SHL || shift.Op == token.SHR) && in.isConstant(shift.X) && !in.isConstant(shift) {
			return true
		}
	}
	return false
}

func (in *instrumenter) isConstant(expression ast.Expr) bool {
	return in.info.Types[expression].Value != nil
}

func (in *instrumenter) hasType(expression ast.Expr, class types.BasicInfo) bool {
	if !in.info.Types[expression].IsValue() {
		return false
	}
	basic, ok := in.info.TypeOf(expression).Underlying().(*types.Basic)
	return ok && basic.Info()&class != 0
}

func (in *instrumenter) getText(node ast.Node) string {
	text := in.source[in.file.Offset(node.Pos()):in.file.Offset(node.End())]
	return strings.Join(strings.Fields(string(text)), " ")
}

func (in *instrumenter) addMutant(node ast.Node, description string) int {
	key := fmt.Sprintf("%s %s %s: %s", in.file.Name(), in.function, description, in.getText(node))
	in.keyCounts[key]++
	if count := in.keyCounts[key]; count > 1 {
		key += fmt.Sprintf(" #%d", count)
	}
	id := len(in.mutants) + 1
	in.mutants = append(in.mutants, mutant{id: id, path: in.file.Name(), line: in.file.Line(node.Pos()), key: key})
	return id
}

// wrapNode must be called for a node before it is called for the node's children.
func (in *instrumenter) wrapNode(node ast.Node, prefix, suffix string) {
	in.prefixes[in.file.Offset(node.Pos())] += prefix
	end := in.file.Offset(node.End())
	in.suffixes[end] = suffix + in.suffixes[end]
}

func (in *instrumenter) replaceText(position token.Pos, original, replacement string) {
	start := in.file.Offset(position)
	in.prefixes[start] += replacement
	for index := range len(original) {
		in.isDeleted[start+index] = true
	}
}
