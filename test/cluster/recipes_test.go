package cluster

import (
	"fmt"
	"os"
	"regexp"
	"strings"
)

// manualsRecipe runs the requests of the manual's "Orders that change", as they are printed there.
func manualsRecipe(w world) {
	page, err := os.ReadFile("../../docs/modelling.md")
	w.must(err)
	_, section, _ := strings.Cut(string(page), "## Orders that change")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := regexp.MustCompile(`(?m)(^    .*\n)+`).FindAllString(section, -1)
	if len(blocks) != 4 {
		w.Fatalf("the recipe has %d requests", len(blocks))
	}
	expect := func(request, want string) {
		var args []any
		for _, word := range strings.Fields(request) {
			args = append(args, word)
		}
		if got := fmt.Sprintln(w.do(usWest, args...).Result()); !strings.Contains(got, want) {
			w.Errorf("%s gave %s, want %s", request, got, want)
		}
	}
	// The cluster knows a forgotten id no better than a new one.
	dayLater := strings.NewReplacer("ONCE ", "ONCE later-").Replace
	checkout, cancel, latest, orders := blocks[0], blocks[1], blocks[2], blocks[3]
	expect("SET balance:{u42} 1200", "OK")
	expect(checkout, "[OK OK 700 3 1 0]")
	expect(checkout, "[OK OK 700 3 1 0]")
	expect(dayLater(checkout), "ABORTED order:{u42}:8 exists")
	expect(cancel, "[OK 0 1200]")
	expect(dayLater(cancel), "ABORTED")
	expect("GET balance:{u42}", "1200")
	expect(latest, "[8 1800000000000]")
	expect(orders, "status cancelled")
}
