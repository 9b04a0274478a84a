package status

import (
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/topology"
)

func TestABackupThatFailsOrStallsIsInTheVerdict(t *testing.T) {
	now := time.Unix(1e9, 0)
	for _, c := range []struct {
		age     time.Duration
		trouble string
		failing bool
	}{{3 * time.Second, "", false}, {3 * time.Second, "the key is wrong", true}, {time.Hour, "", true}} {
		b := &Backup{Now: now, Trouble: c.trouble, Complete: map[topology.Shard]time.Time{0: now.Add(-c.age)}}
		cluster := Cluster{Healthy: true, Backup: summarizeBackup(Roster{Shards: 1}, []Answer{{Status: Node{Backup: b}}})}
		if verdict, _, _ := strings.Cut(cluster.Text(), "\n"); cluster.Backup.Fails() != c.failing || strings.Contains(verdict, "FAILING") != c.failing {
			t.Errorf("with %+v, the verdict is %q", c, verdict)
		}
	}
}

func TestOneFailedAttemptFailsOnlyABackupThatIsBehind(t *testing.T) {
	now := time.Unix(1e9, 0)
	for complete, failing := range map[time.Time]bool{now.Add(-5 * time.Second): false, now.Add(-20 * time.Second): true, {}: true} {
		b := &Backup{Now: now, LastFailure: "the bucket is away", Complete: map[topology.Shard]time.Time{0: complete}}
		if h := summarizeBackup(Roster{Shards: 1}, []Answer{{Status: Node{Backup: b}}}); h.Fails() != failing || (h.Trouble != "") != failing {
			t.Errorf("a backup that has reached %v gives %+v", complete, h)
		}
	}
}
