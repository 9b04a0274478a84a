package status

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestALargeClusterWithEveryTroubleFitsOnAScreen(t *testing.T) {
	roster := Roster{Shards: 1024}
	var answers []Answer
	for r := range topology.MaxRegions {
		region := fmt.Sprint("r", r)
		roster.Regions = append(roster.Regions, region)
		for i := range 125 {
			name := fmt.Sprint(region, "-", i)
			roster.Nodes = append(roster.Nodes, Member{Name: name, Region: region, Addr: name + ":7100"})
			n := Node{Disk: fmt.Sprintf("the disk is filling up (%d MiB are free for /data/%s)", i, name), Certificate: "its certificate expires"}
			n.Await(topology.Shard(i), "an owner for lane "+region)
			n.Await(topology.Shard(i), "word from r0 on what the cell may have forgotten (start or reconnect what is silent; "+
				"if r0 is gone for good, `homestead declare-lost r0` gives up its writes; if r0-0 is gone for good, `homestead declare-lost r0-0` in r0 gives up its writes)")
			answers = append(answers, Answer{Status: n})
		}
	}
	answers[0] = Answer{Err: errors.New("dial tcp: connection refused")}
	text := Summarize(roster, answers).Text("--ca-file", "it's here.pem")
	rest := text
	for _, want := range []string{
		"\nr0-0: unreachable", "filling up", "word from r0", "\nTO DO: Start r0-0",
		"\n    homestead declare-lost r0-0 --addr r0-1:7100 --ca-file 'it'\\''s here.pem'\n", "; homestead declare-lost r0 --addr r1-0:7100 ",
	} {
		var found bool
		if _, rest, found = strings.Cut(rest, want); !found || strings.Count(text, want) != 1 {
			t.Fatalf("%q is not once, and in its place, in:\n%s", want, text)
		}
	}
	if strings.Count(text, "\n") > maxLines {
		t.Error(text)
	}
}
