package folder

import (
	"errors"
	"maps"
	"os"
	"strings"
	"testing"

	"github.com/homestead-db/homestead/internal/base/wire"
)

func (f testFolder) writeIdentity(text string) {
	f.must(os.WriteFile(f.path(Identity), []byte(text), 0o600))
}

func TestADamagedIdentityIsWrittenAgainFromTheLabels(t *testing.T) {
	f := usedFolder(t, 0, 7)
	want, whole := f.claim(), f.contents()
	expectOwn := func(text string) {
		f.writeIdentity(text)
		if found, err := f.check(); err != nil || found.id != want.id || found.Founding != want.Founding {
			t.Fatalf("with the identity %q, the folder is %+v: %v", text, found, err)
		}
	}
	for format := wire.Oldest; format <= wire.Newest; format++ {
		for bit := range 8 * len(want.identity+formatLine(format)) {
			text := []byte(want.identity + formatLine(format))
			text[bit/8] ^= 1 << (bit % 8)
			if !namesLaterFormat(string(text)) {
				expectOwn(string(text))
				continue
			}
			f.writeIdentity(string(text)) // which is as near to a later release's
			if found, err := f.check(); err == nil {
				t.Fatalf("with the identity %q, the folder is %+v", text, found)
			}
		}
	}
	own := whole[f.path(Identity)]
	for _, text := range []string{"clurter" + own[7:], strings.Repeat("\x00", len(own)), own[:20], own[:len(own)-9], own + "\x00\x00", "[Options]\n"} {
		if expectOwn(text); f.claim() != want || !maps.Equal(f.contents(), whole) {
			t.Errorf("after the identity %q, the folder is %+v, and was %+v", text, f.claim(), want)
		}
	}
}

func TestOnlyTheNodesOwnLabelsExcuseAnIdentityAndOnlyADamagedOne(t *testing.T) {
	other := usedFolder(t, 1, 7)
	own := usedFolder(t, 0, 7).claim().identity
	damaged := "clurter" + own[7:] + formatLine(wire.Newest)
	for name, c := range map[string]struct {
		folder   testFolder
		identity string
	}{
		"another node's":            {usedFolder(t, 0, 7), other.contents()[other.path(Identity)]},
		"another cluster's":         {usedFolder(t, 0, 7), strings.Replace(own, "cluster c", "cluster other", 1) + formatLine(wire.Newest)},
		"a later release's":         {usedFolder(t, 0, 7), own + formatLine(wire.Newest+1)},
		"a later one's, damaged":    {usedFolder(t, 0, 7), "\x00" + own[1:] + formatLine(wire.Newest+1)},
		"an unfinished restore":     {usedFolder(t, 0, 7), unfinishedRestore},
		"beside another's labels":   {usedFolder(t, 1, 7), damaged},
		"beside data without any":   {usedFolder(t, 0, 7).asOfFormat4(), damaged},
		"beside parts that are out": {testFolder{t, t.TempDir()}, damaged},
	} {
		c.folder.writeIdentity(c.identity)
		if _, err := c.folder.check(); err == nil || errors.As(err, new(Mismatch)) {
			t.Errorf("%s: the folder was not refused: %v", name, err)
		}
	}

	f := usedFolder(t, 0, 7)
	f.writeIdentity(damaged)
	f.expectWaitWith(Log, other)
}
