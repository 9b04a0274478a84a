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

// adviceOf returns the advice for a region whose nodes give these answers.
func adviceOf(answers ...Answer) string {
	roster := Roster{Shards: 1, Regions: []string{"west"}}
	for i := range answers {
		name := fmt.Sprint("west-", i)
		roster.Nodes = append(roster.Nodes, Member{Name: name, Region: "west", Addr: name + ":7100"})
	}
	return strings.Join(Summarize(roster, answers).advice(nil), "\n")
}

func TestRegionsThatAwaitAnEmptiedOneDoNotHideItsOrder(t *testing.T) {
	const (
		emptied   = "the folders that west-0 last served from (restart each node on that folder; or, if the folders are gone for good, go on with `homestead declare-lost west-0` in west)"
		restarted = "word from west, as every region that answers has restarted too (start or reconnect what is silent; if this region's nodes have not moved, `homestead vouch` goes on)"
	)
	roster := Roster{Shards: 1, Regions: []string{"west", "east", "eu"}}
	var answers []Answer
	for i, wait := range []string{emptied, restarted, restarted} {
		name := roster.Regions[i] + "-0"
		roster.Nodes = append(roster.Nodes, Member{Name: name, Region: roster.Regions[i], Addr: name + ":7100"})
		answers = append(answers, Answer{Status: Node{Waiting: []Wait{{For: wait}}}})
	}
	if lines := Summarize(roster, answers).advice(nil); len(lines) != 3 || lines[2] != "    homestead declare-lost west --addr west-0:7100" {
		t.Error(strings.Join(lines, "\n"))
	}
}

func TestADamagedCellThatAwaitsAnOrderGetsBothKindsOfAdvice(t *testing.T) {
	roster := Roster{Shards: 1, Regions: []string{"west", "east"}}
	var answers []Answer
	for i, wait := range []string{
		"the folders that west-0 last served from (restart each node on that folder)",
		"word from west, as every region that answers has restarted too, and then a sound copy in place of its damaged data (start what is silent; if nothing has moved, `homestead vouch` goes on)",
	} {
		name := roster.Regions[i] + "-0"
		roster.Nodes = append(roster.Nodes, Member{Name: name, Region: roster.Regions[i], Addr: name + ":7100"})
		answers = append(answers, Answer{Status: Node{Waiting: []Wait{{For: wait}}}})
	}
	if text := strings.Join(Summarize(roster, answers).advice(nil), "\n"); strings.Contains(text, "vouch") || !strings.Contains(text, "fetch sound data") {
		t.Error(text)
	}
}

func TestOffersToVouchDoNotHideTheOrderForADeadRegion(t *testing.T) {
	const rebooted = "word from asia on what the cell may have forgotten (start or reconnect what is silent; if no disk in this region has been replaced, " +
		"`homestead vouch` goes on; if asia is gone for good, `homestead declare-lost asia` gives up its writes)"
	roster := Roster{Shards: 1, Regions: []string{"west", "east", "eu"}}
	var answers []Answer
	for _, region := range roster.Regions {
		roster.Nodes = append(roster.Nodes, Member{Name: region + "-0", Region: region, Addr: region + "-0:7100"})
		answers = append(answers, Answer{Status: Node{Waiting: []Wait{{For: rebooted}}}})
	}
	text := strings.Join(Summarize(roster, answers).advice(nil), "\n")
	if !strings.Contains(text, "homestead vouch --addr") || !strings.Contains(text, "homestead declare-lost asia --addr") {
		t.Error(text)
	}
}

func TestARegionWhoseRemovalWasForgottenIsNotAskedBack(t *testing.T) {
	roster := Roster{Shards: 1, Regions: []string{"west", "eu"}, Nodes: []Member{{Name: "west-0", Region: "west", Addr: "west-0:7100"}, {Name: "eu-0", Region: "eu"}}}
	text := strings.Join(Summarize(roster, []Answer{{}, {Err: errors.New("no address is known for it")}}).advice(nil), "\n")
	if strings.Contains(text, "Bring back") || !strings.Contains(text, "homestead regions remove eu --addr west-0:7100") {
		t.Error(text)
	}
}

func TestAWaitForFoldersNamesANoteThatCannotBeWritten(t *testing.T) {
	const wait = "the folders that west-0 last served from (restart each node on that folder; or, if the folders are gone for good, go on with `homestead declare-lost west-0` in west)"
	if text := adviceOf(Answer{Status: Node{Unnoted: true, Waiting: []Wait{{For: wait}}}}); !strings.Contains(text, "$XDG_CACHE_HOME") || !strings.Contains(text, "declare-lost west") {
		t.Error(text)
	}
}

func TestOtherTroublesNeverHideTheWayThatLosesNothing(t *testing.T) {
	for wait, harmless := range map[string]string{
		Unfounded: "start them on their own folders",
		"its data (stop every node, and put back their folders; or, if the data is gone for good, `homestead start-empty` goes on)": "put back their folders",
	} {
		text := adviceOf(Answer{Err: errors.New(refused)}, Answer{Status: Node{Disk: "the disk is filling up", Waiting: []Wait{{For: wait}}}})
		if before, _, risky := strings.Cut(text, "OR ELSE"); !risky || !strings.Contains(before, harmless) {
			t.Errorf("%q should come before the order that gives data up:\n%s", harmless, text)
		}
	}
}

func TestAClusterInTroubleIsNotToldToGiveUpItsWayBack(t *testing.T) {
	n := Node{Founding: "f", Format: 5, Reads: 6, Waiting: []Wait{{For: "the election of a leader"}}}
	if text := adviceOf(Answer{Status: n}); !strings.HasPrefix(text, "TO DO: No order applies") {
		t.Error(text)
	}
}

func TestAWaitThatNoOrderEndsOffersNone(t *testing.T) {
	n := Node{Waiting: []Wait{{For: "word from west (start or reconnect what is silent; )"}}}
	if text := adviceOf(Answer{Status: n}); text != "TO DO: Start or reconnect what is silent." {
		t.Error(text)
	}
}
