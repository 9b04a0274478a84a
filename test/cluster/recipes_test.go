package cluster

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// recipes are the requests of the manual's page on modelling, as they are printed there.
type recipes struct {
	world
	unused []string
	script string
}

// manualsRecipes fails if the page has a request that it does not run.
func manualsRecipes(w world) {
	page, err := os.ReadFile("../../docs/using/modelling.md")
	w.must(err)
	r, text := &recipes{world: w}, string(page)
	r.script = regexp.MustCompile("(?s)```lua\n(.*?)```").FindStringSubmatch(text)[1]
	for _, found := range regexp.MustCompile("(?m)((?:^    .*\n)+)|`([A-Z][A-Z.]+ [^`\n]+)`|^```\n([A-Z][^`]*)```").FindAllStringSubmatch(text, -1) {
		r.unused = append(r.unused, strings.Join(found[1:], ""))
	}
	checkout := r.take("ONCE o-8")
	r.expect("SET balance:{u42} 1200", "OK")
	r.changeAnOrder(checkout)
	r.expect("SET stock:{s7}:kettle 1", "OK")
	r.expect(r.take("HS.MOVE"), "<nil>")
	r.reserve(checkout)
	r.settleOrders()
	r.pageOrders(checkout)
	if len(r.unused) > 0 {
		w.Errorf("these requests were not run: %q", r.unused)
	}
}

// take returns the first unused request that has some text.
func (r *recipes) take(text string) string {
	i := slices.IndexFunc(r.unused, func(request string) bool { return strings.Contains(request, text) })
	if i < 0 {
		r.Fatalf("the page has no request with %q", text)
	}
	request := r.unused[i]
	r.unused = slices.Delete(r.unused, i, i+1)
	return request
}

func (r *recipes) send(request string) (any, error) {
	var args []any
	for _, word := range strings.Fields(request) {
		if word == "script" {
			word = r.script
		}
		args = append(args, word)
	}
	return r.do(usWest, args...).Result()
}

func (r *recipes) check(request, want string) error {
	if got := fmt.Sprintln(r.send(request)); !strings.Contains(got, want) {
		return fmt.Errorf("%s gave %s, want %s", request, got, want)
	}
	return nil
}

func (r *recipes) expect(request, want string) { r.must(r.check(request, want)) }

func (r *recipes) await(request, want string) {
	r.eventually("a send", func() error { return r.check(request, want) })
}

// dayLater repeats a request whose id is forgotten, which the cluster knows no better than a new one.
func dayLater(request string) string { return strings.Replace(request, "ONCE ", "ONCE later-", 1) }

// renumbered makes a request for another order: in its key, its id, and its member and score in the sorted set.
func renumbered(request string, from, to int) string {
	return regexp.MustCompile(fmt.Sprintf(`(?m)([:-])%d\b| %[1]d %[1]d$| %[1]d$`, from)).ReplaceAllStringFunc(request, func(found string) string {
		return strings.ReplaceAll(found, strconv.Itoa(from), strconv.Itoa(to))
	})
}

func (r *recipes) changeAnOrder(checkout string) {
	cancel := r.take("ONCE cancel-8")
	r.expect(checkout, "[OK OK 700 3 1 0]")
	r.expect(checkout, "[OK OK 700 3 1 0]")
	r.expect(dayLater(checkout), "ABORTED order:{u42}:8 exists")
	r.expect(cancel, "[OK 0 1200]")
	r.expect(dayLater(cancel), "ABORTED")
	r.expect("GET balance:{u42}", "1200")
	r.expect(r.take("HGETALL"), "status cancelled")
}

func (r *recipes) reserve(checkout string) {
	reserve, expire := r.take("SADD held"), r.take("status expired")
	r.expect(reserve, "[OK 0 1]")
	r.expect(reserve, "[OK 0 1]")
	r.expect(renumbered(reserve, 9, 99), "ABORTED")
	r.expect(expire, "[OK 1 ")
	r.expect(expire, "ABORTED")
	r.expect(renumbered(checkout, 8, 9), "ABORTED order:{u42}:9 exists")
	r.await("GET stock:{s7}:kettle", "1 <nil>")
}

// settleOrders has two orders compete for the last kettle.
func (r *recipes) settleOrders() {
	order := r.take("HS.SEND EVAL")
	r.expect(order, "[OK OK 900 3 1 ")
	r.expect(renumbered(order, 10, 11), "[OK OK 600 3 1 ")
	r.await("HMGET order:{u42}:10 status total items", "[paid 300 kettle]")
	r.await("HMGET order:{u42}:11 status total items", "[sold out 300 kettle]")
	r.await("MGET balance:{u42} balance:{s7} stock:{s7}:kettle", "[900 300 0]")
}

// pageOrders lists orders that were all made at the same time.
func (r *recipes) pageOrders(checkout string) {
	want := []any{"11", "10", "8"}
	r.expect("SET balance:{u42} 100000", "OK")
	for number := 12; len(want) < 25; number++ {
		r.expect(renumbered(checkout, 8, number), "[OK OK ")
		want = slices.Insert(want, 0, any(strconv.Itoa(number)))
	}
	var got []any
	for latest, from := r.take("ZRANGE"), "+inf"; len(got) <= len(want); from = fmt.Sprint("(", got[len(got)-1]) {
		page, err := r.send(strings.Replace(latest, "+inf", from, 1))
		if r.must(err); len(page.([]any)) == 0 {
			break
		}
		got = append(got, page.([]any)...)
	}
	if !slices.Equal(got, want) {
		r.Errorf("the pages have %v, want %v", got, want)
	}
}
