package manual

import (
	"flag"
	"fmt"
	"os"
	"path"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the journal's index")

const indexHead = `# The journal

There is a file for each design decision, measurement, review and bug, with what failed and the wrong guesses. [Leads](leads.md) lists what is suspected and not yet shown.

This index is generated from the files' titles, by ` + "`go test ./test/manual -update`.\n"

func TestTheJournalsIndexListsEveryEntry(t *testing.T) {
	index, section := indexHead, ""
	for _, top := range []string{"decisions", "measurements", "reviews", "bugs"} {
		for _, page := range pages(t, "journal/"+top) {
			entry := strings.TrimPrefix(page, "journal/")
			if folder := path.Dir(entry); folder != section {
				section = folder
				index += fmt.Sprintf("\n## %s%s\n\n", strings.ToUpper(folder[:1]), strings.ReplaceAll(folder[1:], "/", ": "))
			}
			first, _, _ := strings.Cut(read(t, page), "\n")
			title, titled := strings.CutPrefix(first, "# ")
			if !titled {
				t.Errorf("%s does not begin with a title", page)
			}
			index += fmt.Sprintf("- [%s](%s)\n", title, entry)
		}
	}
	if *update {
		if err := os.WriteFile(path.Join(root, "journal/README.md"), []byte(index), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if read(t, "journal/README.md") != index {
		t.Error("journal/README.md is out of date: run go test ./test/manual -update")
	}
}
