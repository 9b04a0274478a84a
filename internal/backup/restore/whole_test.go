package restore

import (
	"errors"
	"io"
	"net"
	"regexp"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/restores"
)

// jobAgainst returns one whose cluster of four shards gives some requests an error, and all others zero.
func jobAgainst(t *testing.T, code string, refuses func(words []string) bool) *job {
	near := dialMock(t, func(conn net.Conn) {
		defer func() { _ = conn.Close() }()
		buf := make([]byte, 4096)
		for n, err := conn.Read(buf); err == nil; n, err = conn.Read(buf) {
			for rest := buf[:n]; len(rest) > 0; {
				request, size, _ := resp.ParseReply(rest)
				var words []string
				for word := range request.Elements() {
					words = append(words, string(word.Bytes))
				}
				reply, known := map[string]string{"hello": "-ERR unknown command", "info": "+"}[words[0]]
				if rest = rest[size:]; !known && refuses(words) {
					reply = "-" + code
				} else if !known {
					reply = ":0"
				}
				_, _ = io.WriteString(conn, reply+"\r\n")
			}
		}
	})
	return &job{near: near, cluster: &pull.Cluster{Origin: archive.Origin{Shards: 4}}, raised: true, lease: newLease()}
}

func TestARunThatIsGivenUpErasesNobodyAndLeavesNoNote(t *testing.T) {
	withDeadline := regexp.MustCompile(`(clear \*|put ) \d+( \d+ |$)`)
	j := jobAgainst(t, restores.LoadLiftedCode, func(words []string) bool { return withDeadline.MatchString(strings.Join(words, " ")) })
	if err := j.erase(t.Context(), j.erasedUser([]byte("ann"), 1)); !redis.HasErrorPrefix(err, restores.LoadLiftedCode) {
		t.Errorf("an erasure gives %v", err)
	}
	if err := j.notePlan(t.Context(), plan{}); !errors.Is(err, errRevoked) {
		t.Errorf("noting the plan gives %v", err)
	}
}

func TestARestoreFailsIfAnyShardHasGivenUpData(t *testing.T) {
	for shard := range 4 {
		j := jobAgainst(t, "BADTOKEN", func(words []string) bool {
			return words[3] == "old" && int(partition.Slot([]byte(words[1])))/4096 == shard
		})
		for token, want := range map[string]error{" old": errGaveUp, " new": nil, "": nil} {
			p, ok := parsePlan(`"cluster" "founding" 1 2` + token)
			if err := j.requireWrites(t.Context(), p); !ok || !errors.Is(err, want) {
				t.Errorf("with shard %d given up, the token %q gives %v", shard, token, err)
			}
		}
	}
}
