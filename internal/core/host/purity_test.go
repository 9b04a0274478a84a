package host

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strings"
	"testing"
)

// The linter keeps clocks and sockets out of the core, but cannot forbid a statement.
func TestTheCoreIsSequential(t *testing.T) {
	paths, _ := filepath.Glob("../*/*.go")
	if len(paths) < 50 {
		t.Fatalf("found only %d files of the core", len(paths))
	}
	files := token.NewFileSet()
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			switch node.(type) {
			case *ast.GoStmt, *ast.ChanType, *ast.SelectStmt:
				t.Errorf("%s: the core has no goroutines or channels", files.Position(node.Pos()))
			}
		}
	}
}
