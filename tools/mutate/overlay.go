package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/kaldera-market/kaldera/tools/mutate/probe"
)

// goPackage is a record of `go list -json`.
type goPackage struct {
	Dir, ImportPath, Export            string
	GoFiles, TestGoFiles, XTestGoFiles []string
	DepOnly                            bool
}

func runGo(arguments ...string) ([]byte, error) {
	command := exec.Command("go", arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", command, err)
	}
	return output, nil
}

// listPackages runs `go list`, and makes each Dir relative to the working directory.
func listPackages(arguments ...string) ([]goPackage, error) {
	output, err := runGo(append([]string{"list", "-json"}, arguments...)...)
	if err != nil {
		return nil, err
	}
	workingDirectory, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	var packages []goPackage
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed goPackage
		if err := decoder.Decode(&listed); err != nil {
			return nil, err
		}
		listed.Dir, err = filepath.Rel(workingDirectory, listed.Dir)
		if err != nil {
			return nil, err
		}
		packages = append(packages, listed)
	}
	return packages, nil
}

// overlay is the file that `go build -overlay` reads, with the mutants that it contains.
type overlay struct {
	Replace map[string]string
	path    string
	mutants []mutant
}

// saveOverlay instruments the packages that match patterns, and saves the result in directory.
func saveOverlay(patterns []string, directory string) (*overlay, error) {
	packages, err := listPackages(append([]string{"-export", "-deps"}, patterns...)...)
	if err != nil {
		return nil, err
	}
	exportPaths := map[string]string{}
	openExport := func(importPath string) (io.ReadCloser, error) { return os.Open(exportPaths[importPath]) }
	result := &overlay{Replace: map[string]string{}, path: filepath.Join(directory, "overlay.json")}
	for _, listed := range packages { // Dependencies come first.
		exportPaths[listed.ImportPath] = listed.Export
		if listed.DepOnly {
			continue
		}
		if err := result.addPackage(listed, openExport); err != nil {
			return nil, err
		}
	}
	if count := len(result.mutants); count == 0 || count > probe.MutantCountMax {
		return nil, fmt.Errorf("packages %v have %d mutants, expected 1 to %d", patterns, count, probe.MutantCountMax)
	}
	encoded, err := json.Marshal(result)
	if err != nil {
		return nil, err
	}
	return result, os.WriteFile(result.path, encoded, 0o600)
}

func (o *overlay) addPackage(listed goPackage, openExport importer.Lookup) error {
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, name := range listed.GoFiles {
		syntax, err := parser.ParseFile(fileSet, filepath.Join(listed.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		files = append(files, syntax)
	}
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", openExport)}
	if _, err := config.Check(listed.ImportPath, fileSet, files, info); err != nil {
		return err
	}
	for _, syntax := range files {
		file := fileSet.File(syntax.Pos())
		source, err := os.ReadFile(file.Name())
		if err != nil {
			return err
		}
		source, o.mutants = instrumentFile(file, syntax, source, info, o.mutants)
		path := filepath.Join(filepath.Dir(o.path), fmt.Sprintf("%d.go", len(o.Replace)))
		o.Replace[file.Name()] = path
		if err := os.WriteFile(path, source, 0o600); err != nil {
			return err
		}
	}
	return nil
}
