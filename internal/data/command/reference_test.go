package command

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the generated part of docs/reference/commands.md")

const (
	referencePath   = "../../../docs/reference/commands.md"
	referenceMarker = "<!-- The rest is generated from the command table: go test ./internal/data/command -run Reference -update -->\n"
)

var groupTitles = map[string]string{
	"homestead": "Homestead's own", "string": "Strings and counters", "generic": "Keys and expiry", "hash": "Hashes",
	"list": "Lists", "set": "Sets", "sorted-set": "Sorted sets", "stream": "Streams", "pubsub": "Pub/sub", "scripting": "Scripts", "transactions": "Transactions",
	"connection": "Connections", "server": "The server",
}

func reference() string {
	var b strings.Builder
	for _, g := range table {
		fmt.Fprintf(&b, "\n## %s\n\n| Command | Does |\n|---|---|\n", groupTitles[g.name])
		for _, row := range g.rows {
			usage := strings.TrimSpace(strings.ToUpper(row.name) + " " + row.syntax)
			fmt.Fprintf(&b, "| `%s` | %s |\n", strings.ReplaceAll(usage, "|", `\|`), row.summary)
		}
	}
	b.WriteString("\n## Unsupported\n\nEach of these gets an error that says so.\n\n| Family | Commands |\n|---|---|\n")
	for _, g := range unsupportedTable {
		fmt.Fprintf(&b, "| %s | `%s` |\n", g.what, strings.ReplaceAll(strings.ToUpper(g.names), " ", "`, `"))
	}
	return b.String()
}

func TestReferenceIsCurrent(t *testing.T) {
	text, err := os.ReadFile(referencePath)
	if err != nil {
		t.Fatal(err)
	}
	written, generated, _ := strings.Cut(string(text), referenceMarker)
	if *update {
		if err := os.WriteFile(referencePath, []byte(written+referenceMarker+reference()), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if generated != reference() {
		t.Error("docs/reference/commands.md is stale; run this test with -update")
	}
}

func TestTableIsConsistent(t *testing.T) {
	for _, spec := range All() {
		name := []byte(strings.ToUpper(spec.Name))
		if Lookup(name) != spec || Unsupported(name) {
			t.Errorf("%s is listed twice", spec.Name)
		}
		if spec.run == nil && spec.Flags&(Connection|Surveys) == 0 {
			t.Errorf("nothing runs %s", spec.Name)
		}
	}
	if name := []byte("PFADD"); Lookup(name) != nil || !Unsupported(name) {
		t.Errorf("%s should be unsupported", name)
	}
}

func TestKeys(t *testing.T) {
	for text, want := range map[string]string{
		"get a": "a", "mset a 1 b 2": "a b", "lmove a b left left": "a b", "del a b c": "a b c", "ping a": "",
		"zunionstore a 2 b c weights 1 2": "a b c", "lmpop 2 a b left": "a b", "zinter 9 a b": "a",
	} {
		args := program(Single, text).Commands[0]
		if got := fmt.Sprintf("%s", Lookup(args[0]).Keys(args, nil)); got != "["+want+"]" {
			t.Errorf("%s has keys %s, want %s", text, got, want)
		}
	}
}
