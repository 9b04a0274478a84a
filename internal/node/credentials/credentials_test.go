package credentials

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/redis/access"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// generate runs init on the example, with a password and some replacements, and returns the file of west-1.
func generate(dir, password string, changes ...string) string {
	changes = append(changes, "the output of: homestead hash-password", must(access.HashAtCost(password, 1)))
	path := filepath.Join(dir, "cluster.toml")
	must(0, os.WriteFile(path, []byte(strings.NewReplacer(changes...).Replace(config.ExampleDescription)), 0o600))
	must(config.Generate(path, dir))
	return filepath.Join(dir, "west-1", config.FileName)
}

func TestChangedFilesAreTakenWholeOrNotAtAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, hangups := t.TempDir(), make(chan os.Signal)
		c := must(New(must(config.Load(generate(dir, "first")))))
		go c.Watch(t.Context(), hangups, slog.New(slog.DiscardHandler))
		served, peers := c.ClientTLS(), c.PeerTLS()
		expect := func(password, refusal string) {
			t.Helper()
			synctest.Wait()
			if _, err := c.Users.Check(access.Source{User: "shop"}, []byte(password)); err != nil {
				t.Errorf("%q got %v", password, err)
			}
			if got := c.Refusal(); !strings.Contains(got, refusal) || (got == "") != (refusal == "") {
				t.Errorf("the refusal is %q, and should have %q", got, refusal)
			}
			if renewed := !c.PeerTLS().Certificates[0].Leaf.Equal(peers.Certificates[0].Leaf); renewed != (refusal == "") {
				t.Errorf("with the password %q, the certificate was renewed: %t", password, renewed)
			}
			peers = c.PeerTLS()
		}

		generate(dir, "second", `name = "us-west"`, `name = "us-west"`+"\nclient_names = ['store.example.com', '192.0.2.1']")
		hangups <- syscall.SIGHUP
		expect("second", "")
		for _, name := range []string{"store.example.com", "192.0.2.1", "west-1.example.com"} {
			must(0, must(served.GetConfigForClient(nil)).Certificates[0].Leaf.VerifyHostname(name))
		}

		generate(dir, "third")
		key := filepath.Join(dir, "west-1", "key.pem")
		must(0, os.Rename(key, key+".away"))
		time.Sleep(3 * lookInterval)
		expect("second", "key.pem")
		must(0, os.Rename(key+".away", key))
		time.Sleep(3 * lookInterval)
		expect("third", "")

		generate(dir, "fourth", "west-1.example.com", "moved.example.com")
		time.Sleep(3 * lookInterval)
		expect("third", "needs a restart")

		outside := "[client_tls]\ncert_file = '../east-1/cert.pem'\nkey_file = '../{name}/../east-1/key.pem'"
		generate(dir, "fifth", "# shards = 12", outside)
		time.Sleep(3 * lookInterval)
		expect("fifth", "")
		must(0, must(served.GetConfigForClient(nil)).Certificates[0].Leaf.VerifyHostname("east-1.example.com"))

		generate(dir, "sixth", `right = "write"`, `right = "write"`+"\nkeys = ['cart:*']")
		time.Sleep(3 * lookInterval)
		if keys := c.Users.Table().Named("shop").Keys; !keys.Allow([]byte("cart:1")) || keys.Allow([]byte("pay:1")) {
			t.Errorf("the user's keys are %q", keys)
		}
	})
}

func TestACertificatesEndIsLoggedDailyFromAMonthBefore(t *testing.T) {
	const day = 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		c := must(New(&config.Process{CertificateEnds: []config.CertificateEnd{{For: "peers", At: time.Now().Add(40 * day)}}}))
		ctx, cancel := context.WithTimeout(t.Context(), 41*day+time.Hour)
		defer cancel()
		c.Announce(ctx, slog.New(slog.NewTextHandler(&log, nil)))
		if before, after := strings.Count(log.String(), " expires at "), strings.Count(log.String(), " expired at "); before != 30 || after != 2 {
			t.Errorf("%d lines came before its end, and %d after", before, after)
		}
	})
}

func TestAFileThatIsCutShortChangesNothing(t *testing.T) {
	path := generate(t.TempDir(), "first")
	c := must(New(must(config.Load(path))))
	halfAgain := func(text string) string { return text + text[:len(text)/2] }
	upTo := func(end string) func(string) string {
		return func(text string) string { return text[:strings.LastIndex(text, end)] }
	}
	for i, test := range []struct {
		name string
		cut  func(string) string
	}{
		{"ca.pem", halfAgain}, {"cert.pem", halfAgain},
		{"topology.toml", upTo("[certificates]")}, {"topology.toml", upTo("west-2 =")},
	} {
		file := filepath.Join(filepath.Dir(path), test.name)
		whole := must(os.ReadFile(file))
		must(0, os.WriteFile(file, []byte(test.cut(string(whole))), 0o600))
		if err := c.reload(); err == nil || !strings.Contains(err.Error(), "cut short") {
			t.Errorf("cut %d, of %s, got %v", i, test.name, err)
		}
		must(0, os.WriteFile(file, whole, 0o600))
		must(0, c.reload())
	}
}

func TestNoCutOfAGeneratedFileIsTaken(t *testing.T) {
	path := generate(t.TempDir(), "first")
	c := must(New(must(config.Load(path))))
	for _, file := range []string{path, filepath.Join(filepath.Dir(path), "topology.toml")} {
		whole := must(os.ReadFile(file))
		for size := len(whole) - 2; size >= 0; size-- {
			must(0, os.Truncate(file, int64(size)))
			if _, err := config.Load(path); err == nil || c.reload() == nil {
				t.Errorf("%s was taken without %.40q", filepath.Base(file), whole[size:])
			}
		}
		must(0, os.WriteFile(file, whole, 0o600))
	}
	edited := strings.ReplaceAll(string(must(os.ReadFile(path)))+"moves = false\n", "\n", "\r\n")
	must(0, os.WriteFile(path, []byte(edited), 0o600))
	must(0, c.reload())
}

func TestNoMixtureOfTwoGeneratedFilesIsTaken(t *testing.T) {
	dir := t.TempDir()
	path := generate(dir, "first")
	one := string(must(os.ReadFile(path)))
	two := string(must(os.ReadFile(generate(dir, "other"))))
	for size := range len(two) {
		mixed := two[:size] + one[min(size, len(one)):] // as a copy leaves it that does not truncate first
		must(0, os.WriteFile(path, []byte(mixed), 0o600))
		if _, err := config.Load(path); err == nil && mixed != one && mixed != two {
			t.Fatalf("it was taken after %d of %d bytes", size, len(two))
		}
	}
	must(0, os.WriteFile(path, []byte(two+one[strings.LastIndex(one, "[[user"):]), 0o600))
	if _, err := config.Load(path); err == nil || !strings.Contains(err.Error(), "copy it again") {
		t.Errorf("with the rest of a longer file it got %v", err)
	}
}

func TestACertificateIsNotServedBeforeItsTime(t *testing.T) {
	later := filepath.Dir(generate(t.TempDir(), "first")) // as the bubble's clock starts in 2000
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		c := must(New(must(config.Load(generate(dir, "first")))))
		generate(dir, "second", "# shards = 12", "[client_tls]\ncert_file = '"+later+"/cert.pem'\nkey_file = '"+later+"/key.pem'")
		if err := c.reload(); err == nil || !strings.Contains(err.Error(), "not valid until") {
			t.Errorf("it got %v", err)
		}
	})
}
