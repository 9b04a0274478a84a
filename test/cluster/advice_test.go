package cluster

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
	"github.com/homestead-db/homestead/internal/lab/noise"
	"github.com/homestead-db/homestead/internal/storage/bucket/buckettest"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// briefStatus returns what homestead status prints, which must always fit on a screen.
func (w world) briefStatus() string {
	w.Helper()
	text, _ := w.order(euNorth, "status")
	if strings.Count(text, "\n") > 25 {
		w.Fatalf("the status is too long:\n%s", text)
	}
	return text
}

// awaitAdvice waits for the status to match a pattern, and returns what its last group matched.
func (w world) awaitAdvice(pattern string) (last string) {
	w.Helper()
	w.eventually(pattern, func() error {
		text := w.briefStatus()
		found := regexp.MustCompile("(?s)" + pattern).FindStringSubmatch(text)
		if found == nil {
			return fmt.Errorf("the status is:\n%s", text)
		}
		w.Log(text)
		last = found[len(found)-1]
		return nil
	})
	return last
}

// awaitNoAdvice waits for a whole status that lacks some text.
func (w world) awaitNoAdvice(part string) {
	w.Helper()
	w.eventually("the end of "+part, func() error {
		if text := w.briefStatus(); strings.Contains(text, part) || strings.Count(text, " 3/3") < len(w.cluster.Regions) {
			return fmt.Errorf("the status is:\n%s", text)
		}
		return nil
	})
}

// paste runs a line in a shell that has the program on its path.
func (w world) paste(line string) error {
	bin := w.TempDir()
	w.must(os.Symlink(devtest.Binary(w), filepath.Join(bin, "homestead")))
	shell := exec.CommandContext(w.Context(), "sh", "-c", line)
	shell.Env = append(os.Environ(), "PATH="+bin)
	if said, err := shell.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", line, err, said)
	}
	return nil
}

const firstCommand = `.*\nTO DO: [^\n]*:\n    ([^\n]*)`

// mended allows for a machine that is busy with other tests.
const mended = `(\S+ +read and write +3/3[^\n]*\n){4}(.*No order applies|(\n|[^\n]*(CPU time|disk is slow|slow disks)[^\n]*)*$)`

func TestTheFirstAdviceEndsEachFault(t *testing.T) {
	w := start(t)
	keys := newKeys(usWest)
	w.incrementAll(usWest, keys...)
	for _, step := range []struct{ fault, shows string }{
		{"kill us-west-1", `us-west +read and write +2/3.*\nus-west-1: unreachable: connection refused`},
		{"kill us-west-1 us-west-2", `us-west +read and write +1/3.*\nus-west-1, us-west-2: unreachable: connection refused`},
		{"cut us-west us-east", `us-west: reaches us-east only through a third`},
		{"cap us-west us-east 1KB", `reaches us-\w+ only through a third`},
		{"cut us-west", `us-west +read and write, ONLY through other regions +3/3`},
		{"pause us-west-3", `\nus-west-3: unreachable`},
		{"kill us-west us-east", `us-east +NOT read or write +0/3.*eu-west +read and write +3/3.*\nall of us-west, all of us-east: unreachable: connection refused`},
		{"kill us-west; reboot us-east", `\nall of us-west: unreachable: connection refused.*waiting for word from us-west`},
	} {
		for fault := range strings.SplitSeq(step.fault, ";") {
			words := strings.Fields(fault)
			w.fault(words[0], words[1:]...)
		}
		w.must(w.paste(w.awaitAdvice(step.shows + firstCommand)))
		w.awaitAdvice(mended)
	}
	w.expectAll(usWest, "strong", 1, keys...)

	// Advice to give data up comes after the way that loses nothing, and works too.
	w.fault("wipe", usWest, usEast)
	w.fault("start", usWest, usEast)
	w.awaitAdvice(`\nTO DO: [^\n]*restart each node on that folder[^\n]*\n.*OR ELSE: If the folders are gone[^\n]*\(all of us-west, all of us-east\):`)
	w.declareAsAdvised()
}

func (w world) declareAsAdvised() {
	w.eventually("the orders to end the wait", func() error {
		text := w.briefStatus()
		if order := regexp.MustCompile(`OR ELSE: If the folders are gone.*\n(.*)`).FindStringSubmatch(text); order != nil {
			return fmt.Errorf("%s\nended with %w", text, w.paste(order[1])) // it is asked for again if a leader changes
		} else if strings.Count(text, "read and write  ") < len(w.cluster.Regions) {
			return fmt.Errorf("the status is:\n%s", text)
		}
		return nil
	})
}

// keep repeats something on some goroutines, until it is told to stop.
func (w world) keep(goroutines int, doing func()) (stop func()) {
	ctx, cancel := context.WithCancel(w.Context())
	var running sync.WaitGroup
	for range goroutines {
		running.Go(func() {
			for ctx.Err() == nil {
				doing()
			}
		})
	}
	stop = func() { cancel(); running.Wait() }
	w.Cleanup(stop)
	return stop
}

func (w world) awaitText(part string, get func() string) {
	w.Helper()
	w.eventually(part, func() error {
		if text := get(); !strings.Contains(text, part) {
			return fmt.Errorf("there is only:\n%s", text)
		}
		return nil
	})
}

func TestStatusAdvisesOnTroublesThatLeaveNodesReady(t *testing.T) {
	w := startOnBadDisks(t, sound, dev.Options{})

	w.setDisk("us-east-2", slowReads)
	w.awaitAdvice(`its disk is slow.*Fix or replace the slow disks of [^\n]*(us-east-2|all)`)
	w.setDisk("us-east-2", sound)

	pid := w.process("eu-west-3").PID
	raiseQuota := w.keep(1, func() {
		_ = syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(80 * time.Millisecond)
		_ = syscall.Kill(pid, syscall.SIGCONT)
		time.Sleep(20 * time.Millisecond)
	})
	w.awaitAdvice(`too little CPU time.*Give [^\n]*(eu-west-3|all|more)[^\n]* more CPU time`)
	raiseQuota()

	hot, large := newKey(usWest), noise.Of("large", 1<<20)
	split := w.keep(16, func() { w.do(usWest, "EVAL", "while true do end", 1, hot) })
	w.awaitAdvice(`refused, as some take too long.*SLOWLOG GET`)
	w.awaitText(hot, func() string { return fmt.Sprint(w.do(usWest, "SLOWLOG", "GET", 128).Val()) })
	split()

	capLinks := func(rate string) {
		for _, other := range w.othersThan(usWest) {
			w.fault("cap", usWest, other, rate)
		}
	}
	capLinks("5MB") // so that this is too much on any machine
	hasty := redis.NewClient(&redis.Options{Addr: w.addr(usWest), MaxRetries: -1, PoolSize: 1000})
	defer func() { _ = hasty.Close() }()
	shed := w.keep(1000, func() { hasty.Set(w.Context(), hot, large[rand.N(1<<19):][:16<<10], 0) })
	top := w.awaitAdvice(`refused, as more come than can be served.*Shed load[^\n]*\n    homestead ([^\n]*)`)
	w.awaitText(strings.Trim(hot, "{}"), func() string { return fmt.Sprint(w.tool(append(strings.Fields(top), "--once")...)) })
	shed()

	w.fault("heal")
	w.surely(usWest, "SET", hot, large)
	capLinks("200KB")
	stop := w.keep(1, func() { w.do(usWest, "SET", hot, large) })
	w.awaitAdvice(`a link between regions is too slow.*Add bandwidth between the regions`)
	w.fault("heal")
	stop()
	w.surely(usWest, "SET", hot, large)

	file := w.process("us-east-1").Config
	text, err := os.ReadFile(file)
	w.must(errors.Join(err, os.WriteFile(file, []byte("[cut short"), 0o600)))
	w.awaitAdvice("Correct the files of us-east-1")
	w.must(os.WriteFile(file, text, 0o600))
	w.awaitAdvice(mended)

	obstacle := filepath.Join(t.TempDir(), "backups")
	w.must(os.WriteFile(obstacle, nil, 0o600))
	defer w.fault("kill", w.cluster.Regions...) // before that folder is removed
	w.addToConfigs(fmt.Sprintf("[backup]\nto = %q\n", "file://"+obstacle))
	w.awaitAdvice("The backup has failed on .*Remove the cause")
	w.must(os.Remove(obstacle))
	buckettest.FolderAt(t, obstacle)
	w.awaitAdvice("The backup has every write")
	w.awaitNoAdvice("The backup has failed")
}

func TestTheAdviceEndsTroublesWithFilesClocksAndEvents(t *testing.T) {
	w := startOnBadDisks(t, holding(100*smallDisk), dev.Options{Shards: 2})

	w.run("a node that exits", func(w world) {
		const name = "us-west-2"
		file := w.process(name).Config
		w.fault("kill", name)
		w.must(os.Rename(file, file+".away"))
		start := w.awaitAdvice(`TO DO: Start ` + name + `[^\n]*the end of its log says why:\n    ([^\n]*)`)
		_ = w.paste(start)
		w.awaitExit(name)
		w.awaitText(file+": no such file", func() string { return w.logOf(name) })
		w.must(os.Rename(file+".away", file))
		w.setDisk(name, hourAhead)
		w.must(w.paste(start))
		w.awaitNoAdvice("unreachable")
	})

	w.run("a wrong clock", func(w world) {
		name := w.awaitAdvice(`its clock is 1h0m\ds ahead.*Set the clocks of (us-west-2),`)
		w.must(os.Remove(conditionFile(w.cluster.Nodes[0].Dir, name)))
		w.awaitNoAdvice("clock")
	})

	w.run("a late send", func(w world) {
		w.surely(usWest, "SET", "homestead:send-errors", "no stream")
		w.surely(usWest, "HS.DO", "{ann}", "ONCE", 1, "RUN", 5, "HS.SEND", "LSET", "{bob}", 0, "x")
		w.surely(usWest, "DEL", w.awaitAdvice(`Sends waiting: [^\n]* (\S*): WRONGTYPE.*Delete the key that the sends wait for`))
		w.awaitText("[1]", func() string {
			return w.strongly(usWest, "homestead:send-errors", []any{"XLEN", "homestead:send-errors"})
		})
		w.awaitNoAdvice("Sends waiting")
	})

	w.run("a late feed", func(w world) {
		w.surely(usWest, "SET", "cart", 1)
		w.surely(usWest, "HS.FEED", "CREATE", "carts", "MATCH", "cart", "STREAMS", 1)
		w.setDisk("all", overdrawn)
		w.eventually("the disks to be full", func() error {
			if err := w.do(usWest, "SET", "{carts:0}other", rand.Int()).Err(); !hasCode(err, "DISKFULL") {
				return fmt.Errorf("a write gives %v", err)
			}
			return nil
		})
		w.surely(usWest, "DEL", "cart")
		w.awaitAdvice(`The feeds are [^\n]* behind.*\nTO DO: Enlarge the disks`)
		w.setDisk("all", holding(100*smallDisk))
		w.awaitReady()
		w.awaitText("kettle", func() string { // full disks keep no log, so there may be a gap first
			w.surely(usWest, "SET", "cart", "kettle")
			return w.strongly(usWest, "{carts:0}", []any{"XREVRANGE", "feed:{carts:0}", "+", "-", "COUNT", 1})
		})
		w.awaitNoAdvice("The feeds are")
	})

	w.run("a certificate that expires", func(w world) {
		dir := t.TempDir()
		issue := w.newAuthority(dir)
		issue(24 * time.Hour)
		w.restartOn(func() {
			for _, n := range w.cluster.Nodes {
				text, err := os.ReadFile(n.Config)
				w.must(err)
				text = fmt.Appendf(text, "\n[peer_tls]\nca_file = %q\ncert_file = %q\nkey_file = %[2]q\n", filepath.Join(dir, "ca"), filepath.Join(dir, n.Name))
				w.must(os.WriteFile(n.Config, text, 0o600))
			}
		})
		w.awaitReady()
		w.awaitAdvice(`its certificate for peers expires at.*Renew the certificates of`)
		issue(365 * 24 * time.Hour)
		w.awaitNoAdvice("certificate")
	})
	w.awaitNoAdvice("Sends waiting")
}

// newAuthority puts one in a folder as "ca". Its function puts a certificate and its key there, under each node's name.
func (w world) newAuthority(dir string) (issue func(life time.Duration)) {
	public, private, err := ed25519.GenerateKey(nil)
	w.must(err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	w.must(err)
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "ca"}, NotAfter: time.Now().AddDate(9, 0, 0), IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	save := func(c *x509.Certificate) {
		signed, err := x509.CreateCertificate(cryptorand.Reader, c, authority, public, private)
		w.must(err)
		text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
		w.must(atomicfile.Write(filepath.Join(dir, c.Subject.CommonName), text, 0o600))
	}
	save(authority)
	return func(life time.Duration) {
		for _, n := range w.cluster.Nodes {
			save(&x509.Certificate{Subject: pkix.Name{CommonName: n.Name}, DNSNames: []string{"peer.homestead"}, NotAfter: time.Now().Add(life)})
		}
	}
}

func TestTheAdviceEndsDamageInEveryReplica(t *testing.T) {
	w := startOnBadDisks(t, sound, dev.Options{Shards: damagedShards})
	keys, kept := w.storeReceipts()[0], w.cluster.Nodes[0]
	w.restartOn(func() {
		w.must(os.CopyFS(kept.Dir+".sound", os.DirFS(kept.Dir)))
		for _, n := range w.cluster.Nodes {
			w.flipReceipt(n, keys[100])
		}
	})
	stop := w.keep(1, func() {
		for _, n := range w.cluster.Nodes {
			w.do(n.Name, "HS.ADMIN", "DIGEST") // which finds it
		}
	})
	w.awaitAdvice(`\nTO DO: Let all nodes fetch sound data[^\n]*put back a sound folder`)
	stop()
	w.fault("wipe", kept.Name)
	w.must(os.CopyFS(kept.Dir, os.DirFS(kept.Dir+".sound")))
	w.fault("start", kept.Name)
	w.awaitAdvice("is healthy")
	w.expectAll(euNorth, "strong", receiptOf(keys[100]), keys[100])
}
