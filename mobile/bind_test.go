package mobile_test

import (
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// gobind omits a declaration with an unsupported type, and only leaves a comment.
func TestGobindExportsEveryCall(t *testing.T) {
	testutil.RequireLongTests(t)
	calls := listExportedCalls(t)
	for _, language := range []string{"java", "objc"} {
		output, err := exec.Command("go", "tool", "gobind", "-lang="+language, ".").CombinedOutput()
		if err != nil {
			t.Fatalf("gobind: %v\n%s", err, output)
		}
		for _, skipped := range regexp.MustCompile(`// skipped .*`).FindAll(output, -1) {
			t.Errorf("%s: %s", language, skipped)
		}
		for _, call := range calls {
			if !strings.Contains(string(output), "proxymobile_"+call+"(") {
				t.Errorf("%s: no binding calls %s", language, call)
			}
		}
	}
}

// listExportedCalls returns RECEIVER_NAME for each exported function and method.
func listExportedCalls(t *testing.T) (calls []string) {
	source, err := build.ImportDir(".", 0)
	testutil.RequireNoError(t, err)
	for _, path := range source.GoFiles {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		testutil.RequireNoError(t, err)
		for _, declaration := range file.Decls {
			function, isFunction := declaration.(*ast.FuncDecl)
			if !isFunction || !function.Name.IsExported() {
				continue
			}
			receiver := ""
			if function.Recv != nil {
				receiver = function.Recv.List[0].Type.(*ast.StarExpr).X.(*ast.Ident).Name
			}
			calls = append(calls, receiver+"_"+function.Name.Name)
		}
	}
	if len(calls) == 0 {
		t.Fatal("the package has no exported function")
	}
	return calls
}
