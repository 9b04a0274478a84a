package differential

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestScriptsAgreeWithValkey(t *testing.T) {
	compareScripts(t, func(t *testing.T, _ int, resp3 bool) target { return newRunner(t, resp3, resp3) })
}

func compareScripts(t *testing.T, open func(t *testing.T, seed int, resp3 bool) target) {
	text, err := os.ReadFile("testdata/scripts.txt")
	if err != nil {
		t.Fatal(err)
	}
	for seed, resp3 := range []bool{false, true} {
		t.Run(fmt.Sprint("scripts,resp3=", resp3), func(t *testing.T) {
			t.Parallel()
			homestead, valkey := open(t, seed, resp3), connect(t, "unix", startValkey(t), resp3)
			tag := fmt.Sprintf("{scripts%d}", seed)
			var requests []request
			for source := range strings.Lines(string(text)) {
				if !strings.HasPrefix(source, "--") {
					requests = append(requests, request{{"eval", source, "2", tag + "1", tag + "2", "a", "12", ""}})
				}
			}
			requests = append(requests,
				request{{"eval_ro", "return redis.call('llen', KEYS[1])", "1", tag + "1"}},
				request{{"eval_ro", "return redis.pcall('del', KEYS[1])", "1", tag + "1"}},
				request{{"eval", "#!lua flags=no-writes\nreturn redis.call('del', KEYS[1])", "1", tag + "1"}},
				request{{"eval", "return redis.call('llen', ARGV[1])", "0", tag + "1"}},
				request{{"eval", "return 1", "2", tag}}, request{{"eval", "return 1", "-1"}}, request{{"eval", "return 1", "x"}},
				request{{"evalsha", strings.Repeat("0", 40), "1", tag}},
				request{{"eval", "redis.call('del', KEYS[1]) error('x')", "1", tag + "1"}, {"eval", "return redis.call('exists', KEYS[1])", "1", tag + "1"}},
			)
			wanted := valkey.send(requests)
			for i, reply := range homestead.send(requests) {
				if got, want := flatten(reply), flatten(wanted[i]); !slices.Equal(got, want) {
					t.Errorf("%q:\nHomestead %.300q\n   Valkey %.300q", requests[i][0][1], got, want)
				}
			}
		})
	}
}
