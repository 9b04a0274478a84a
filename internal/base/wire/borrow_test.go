package wire

import (
	"testing"

	"github.com/homestead-db/homestead/internal/base/pool"
)

type borrower struct {
	copied, borrowed []byte
	ref              *pool.Ref
}

func (b *borrower) Code(c *Codec) {
	c.Bytes(&b.copied)
	c.Borrow(&b.borrowed)
	c.Hold(&b.ref)
}

func TestOnlyWhatIsBorrowedEndsWithAPooledInput(t *testing.T) {
	input := pool.Clone(Append(nil, &borrower{copied: []byte("name"), borrowed: []byte("payload")}))
	var b borrower
	ref := pool.Share(input)
	if err := new(Codec).Decode(input, ref, &b); err != nil {
		t.Fatal(err)
	}
	if ref.Release(); string(b.borrowed) != "payload" {
		t.Errorf("the value holds %q", b.borrowed)
	}
	if b.ref.Release(); string(b.copied) != "name" || string(b.borrowed) == "payload" {
		t.Errorf("after the release it has %q and %q", b.copied, b.borrowed)
	}
}
