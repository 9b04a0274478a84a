package market

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/homestead-db/homestead/internal/base/resp"
)

const (
	items = 6
	// fillers are too many for a hash, or its deadlines, to be stored in one piece.
	fillers = 150
	// expirySlack is what the manual allows a deadline, either way.
	expirySlack = 2100 * time.Millisecond
)

// A Stock checks fields' expiry. It is a hash of reservations that expire. Each write also notes what it has done in a ledger
// that never does, so a read of both can be judged whichever writes have run. Its times are those since the Unix epoch.
type Stock struct {
	Partition string
	// Held and Lapsed count the reservations that reads have found, and that they have found gone.
	Held, Lapsed int
	// goneAt has the end of the first strong read that lacked each reservation.
	goneAt map[string]time.Duration
}

// Keys returns those of the reservations and of the ledger.
func (s *Stock) Keys() (held, ledger string) {
	return "held:{" + s.Partition + "}", "ledger:{" + s.Partition + "}"
}

// Change returns the commands of a transaction, which may abort. The id must be new.
func (s *Stock) Change(random *rand.Rand, id uint64, now time.Duration) [][]string {
	held, ledger := s.Keys()
	item, name := strconv.Itoa(random.IntN(items)), strconv.FormatUint(id, 16)
	life := []time.Duration{100 * time.Millisecond, time.Second, 3 * time.Second, 8 * time.Second}[random.IntN(4)]
	due := strconv.FormatInt((now + life).Milliseconds(), 10)
	exists := []string{"HS.REQUIRE", held, "FIELD", item, "EXISTS"}
	switch random.IntN(12) {
	case 0:
		return [][]string{exists, {"HPERSIST", held, "FIELDS", "1", item}, {"HSET", ledger, "due" + item, "-1"}}
	case 1:
		return [][]string{{"HSET", held, item, name}, {"HSET", ledger, "name" + item, name, "due" + item, "-1"}}
	case 2:
		return [][]string{{"HGETDEL", held, "FIELDS", "1", item}, {"HDEL", ledger, "name" + item, "due" + item}}
	case 3, 4:
		return [][]string{exists, {"HPEXPIREAT", held, due, "FIELDS", "1", item}, {"HSET", ledger, "due" + item, due}}
	case 5:
		return [][]string{exists, {"HGETEX", held, "PXAT", due, "FIELDS", "1", item}, {"HSET", ledger, "due" + item, due}}
	case 6:
		return s.fill(random.IntN(3))
	}
	return [][]string{{"HSETEX", held, "PXAT", due, "FIELDS", "1", item, name}, {"HSET", ledger, "name" + item, name, "due" + item, due}}
}

// fill removes the fillers, adds them, or adds them with deadlines that never come.
func (s *Stock) fill(way int) [][]string {
	held, ledger := s.Keys()
	words, count := [][]string{{"HDEL", held}, {"HSET", held}, {"HSETEX", held, "EX", "86400", "FIELDS", strconv.Itoa(fillers)}}[way], min(way, 1)*fillers
	for i := range fillers {
		if words = append(words, "filler"+strconv.Itoa(i)); count > 0 {
			words = append(words, "1")
		}
	}
	return [][]string{words, {"HSET", ledger, "fillers", strconv.Itoa(count)}}
}

// Read returns the commands of a transaction whose reply Check takes.
func (s *Stock) Read() [][]string {
	held, ledger := s.Keys()
	deadlines := []string{"HPEXPIRETIME", held, "FIELDS", strconv.Itoa(items)}
	for i := range items {
		deadlines = append(deadlines, strconv.Itoa(i))
	}
	return [][]string{{"HGETALL", ledger}, {"HGETALL", held}, {"HLEN", held}, deadlines}
}

// Check judges the reply of a read that ran between two times.
func (s *Stock) Check(reply resp.Value, strong bool, start, end time.Duration) error {
	parts := slices.Collect(reply.Elements())
	if len(parts) != 4 || parts[3].Len != items {
		return fmt.Errorf("a read of the stock {%s} gives %.200s", s.Partition, reply)
	}
	ledger, held := hashOf(parts[0]), hashOf(parts[1])
	count, _ := strconv.Atoi(ledger["fillers"])
	for i, deadline := range slices.Collect(parts[3].Elements()) {
		item := strconv.Itoa(i)
		name := ledger["name"+item]
		dueMillis, _ := strconv.ParseInt(ledger["due"+item], 10, 64)
		due, wrong := time.Duration(dueMillis)*time.Millisecond, ""
		goneAt, wasGone := s.goneAt[name]
		switch value, present := held[item]; {
		case !present && deadline.Int != -2, present && (value != name || deadline.Int != dueMillis):
			wrong = "is not as it was written"
		case name == "":
		case !present && (dueMillis < 0 || due > end+expirySlack):
			wrong = "has gone early"
		case !present:
			if s.Lapsed++; s.goneAt == nil {
				s.goneAt = map[string]time.Duration{}
			}
			if strong && !wasGone {
				s.goneAt[name] = end
			}
		case dueMillis > 0 && due < start-expirySlack:
			wrong = "has outlived its deadline"
		case strong && wasGone && goneAt < start:
			wrong = "has come back"
		default:
			s.Held, count = s.Held+1, count+1
		}
		if wrong != "" {
			return fmt.Errorf("field %s of the stock {%s} %s: from %d to %d ms it is %q, due at %d, and the ledger has %v",
				item, s.Partition, wrong, start.Milliseconds(), end.Milliseconds(), held[item], deadline.Int, ledger)
		}
	}
	if len(held) != count || parts[2].Int != int64(count) {
		return fmt.Errorf("the stock {%s} should have %d fields, but lists %d and counts %d", s.Partition, count, len(held), parts[2].Int)
	}
	return nil
}

func hashOf(reply resp.Value) map[string]string {
	fields := map[string]string{}
	for pair := range slices.Chunk(slices.Collect(reply.Elements()), 2) {
		fields[string(pair[0].Bytes)] = string(pair[len(pair)-1].Bytes)
	}
	return fields
}
