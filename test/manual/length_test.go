package manual

import (
	"slices"
	"strings"
	"testing"
)

func TestTheUsersPagesStayShort(t *testing.T) {
	const limit = 20_000
	words := 0
	for _, page := range slices.Concat([]string{"docs/README.md"}, pages(t, "docs/using"), pages(t, "docs/operating"), pages(t, "docs/reference")) {
		written, _, _ := strings.Cut(read(t, page), "<!-- The rest is generated")
		words += len(strings.Fields(written))
	}
	if words > limit {
		t.Errorf("the users' pages have %d words, over %d: move rare cases to docs/contributing/details", words, limit)
	}
}
