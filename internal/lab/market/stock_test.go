package market

import (
	"strings"
	"testing"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
)

// stockReply has one reservation, which the ledger says is due at 10 s.
func stockReply(count, deadline int64, held ...string) resp.Value {
	b := resp.AppendCommand(resp.AppendArray(nil, 4), "name0", "a", "due0", "10000")
	b = resp.AppendInt(resp.AppendArray(resp.AppendInt(resp.AppendCommand(b, held...), count), items), deadline)
	v, _, _ := resp.ParseReply(append(b, strings.Repeat(":-2\r\n", items-1)...))
	return v
}

func TestAStockIsHeldToItsLedger(t *testing.T) {
	present, gone := stockReply(1, 10_000, "0", "a"), stockReply(0, -2)
	var s Stock
	for i, c := range []struct {
		reply   resp.Value
		seconds time.Duration
		strong  bool
		want    string
	}{
		{present, 5, true, ""},
		{gone, 5, false, "early"},
		{present, 13, false, "outlived"},
		{stockReply(1, -1, "0", "a"), 5, false, "not as it was written"},
		{stockReply(1, 10_000, "0", "b"), 5, false, "not as it was written"},
		{stockReply(1, -2), 13, false, "should have 0 fields"},
		{gone, 9, false, ""},
		{present, 10, true, ""},
		{gone, 10, true, ""},
		{present, 11, false, ""},
		{present, 11, true, "come back"},
	} {
		err := s.Check(c.reply, c.strong, c.seconds*time.Second, c.seconds*time.Second)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("read %d gives %v, want %q", i, err, c.want)
		}
	}
}
