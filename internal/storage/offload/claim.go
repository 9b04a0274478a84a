package offload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// A clone of a whole machine is the same as its original after a reboot, and only the bucket shows that there are
// two. So each boot of a node keeps renewing a claim there, and deletes nothing while its folder has another claimant.
//
// A claim holds a stamp, which the data folder saves first, and draws anew for each start and each upload. So a claim
// that has fallen silent is this folder's own only if the folder knows its stamp. Otherwise its holder has got further.

const (
	// ClaimInterval is how often Renew is to be called.
	ClaimInterval = 5 * time.Second
	// silentRenewals is for how many of those another claim must stay as it is, to count as silent.
	silentRenewals = 5
)

// A Claim is that of one process.
type Claim struct {
	// Boot tells this boot of the machine from all others.
	Boot uint64
	// Saved is what Save last made durable in the data folder.
	Saved []byte
	Save  func([]byte) error

	// verdict names the claims that hold deletion up. It is nil while that has yet to show.
	verdict atomic.Pointer[[]string]

	mu sync.Mutex // which is held during requests
	// stamp is the present one, and published says that the bucket has had it.
	stamp     string
	published bool
	renewals  int
	others    map[string]otherClaim
	// senior says that the process has been the only claimant, so any other is a copy of this one.
	senior bool
}

type otherClaim struct {
	content string
	// renewed says that it has been seen to change, and silence for how many renewals it has not.
	renewed bool
	silence int
}

func (o otherClaim) stamp() string {
	stamp, _, _ := strings.Cut(o.content, " ")
	return stamp
}

const claimInfix = ".claim-"

// claimant returns the node that something in a region's folder is a claim of, if it is one.
func claimant(listed string) (node string, isClaim bool) {
	node, _, isClaim = strings.Cut(bucket.Target(listed), claimInfix)
	return node, isClaim && !strings.HasSuffix(listed, "/")
}

func (t *Tier) claimName() string { return fmt.Sprintf("%s%s%016x", t.Node, claimInfix, t.Claim.Boot) }

// rivals returns the claims that keep the node from deleting anything, unless it is too early to tell. The claim may be nil.
func (c *Claim) rivals() (names []string, known bool) {
	if c == nil {
		return nil, true
	} else if verdict := c.verdict.Load(); verdict != nil {
		return *verdict, true
	}
	return nil, false
}

// Disown is for a data folder that is not known to be the latest. Like a new one, it cannot know its predecessor's
// stamp, and so takes over the claims that it finds, in this process or a later one. It makes no request.
func (c *Claim) Disown() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stamp != "" {
		return nil
	}
	return c.keep(nil)
}

// Made reports whether the process has made its claim.
func (c *Claim) Made() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stamp != ""
}

// Renew renews the node's claim, and judges any others on its folder.
// None is made until the node is ready, when the cluster has gone on with its data folder.
func (t *Tier) Renew(ready bool) error {
	c := t.Claim
	c.mu.Lock()
	defer c.mu.Unlock()
	heir := len(c.Saved) == 0
	if c.stamp == "" && !ready {
		return nil
	} else if err := t.readClaims(); err != nil {
		return err
	}
	var stamps, rivals, lapsed []string
	for _, name := range slices.Sorted(maps.Keys(c.others)) {
		o := c.others[name]
		inherited := !o.renewed && (heir || slices.Contains(c.stamps(), o.stamp()))
		switch {
		case o.silence >= silentRenewals && (inherited || c.senior):
			lapsed = append(lapsed, name)
		case inherited:
			stamps = append(stamps, o.stamp())
		default:
			rivals = append(rivals, t.Folder()+name)
		}
	}
	if err := t.deleteAll(t.Folder(), lapsed); err != nil {
		return err
	}
	t.settle(rivals, len(rivals) > 0 || len(stamps) == 0)
	if c.stamp == "" {
		return t.restamp(stamps...)
	} else if err := t.publish(); err != nil {
		return err
	}
	return c.keep(append(stamps, c.stamp))
}

// settle gives the sweep a verdict, if there is one.
func (t *Tier) settle(rivals []string, known bool) {
	c := t.Claim
	if last, _ := c.rivals(); !slices.Equal(last, rivals) {
		t.mu.Lock()
		t.sweepDue = true
		t.mu.Unlock()
		if len(last) == 0 {
			t.logger.Warn("a copy of this node has used its folder in the bucket for history, so the node deletes nothing there", "claims", rivals)
		}
	}
	if c.senior = c.senior || known && len(rivals) == 0; known {
		c.verdict.Store(&rivals)
	} else {
		c.verdict.Store(nil)
	}
}

// readClaims finds the others on the node's folder.
func (t *Tier) readClaims() error {
	listed, err := t.list(t.Folder())
	found := map[string]otherClaim{}
	for _, object := range listed {
		name := object.Name
		if node, isClaim := claimant(name); err != nil || !isClaim || node != t.Node || name == t.claimName() {
			continue
		} else if name != bucket.Target(name) { // what a renewal left, as it was killed
			err = t.deleteAll(t.Folder(), []string{name})
			continue
		}
		var o otherClaim
		if o.content, err = t.readClaim(name); o.content == "" {
			continue
		} else if last, seen := t.Claim.others[name]; last.content == o.content {
			o.renewed, o.silence = last.renewed, last.silence+1
		} else {
			o.renewed = seen
		}
		found[name] = o
	}
	if err == nil {
		t.Claim.others = found
	}
	return err
}

// readClaim returns nothing for one that has gone.
func (t *Tier) readClaim(name string) (string, error) {
	var content []byte
	err := t.request(sweepTimeout, func(ctx context.Context) (err error) {
		if content, err = t.Bucket.Get(ctx, t.Folder()+name); errors.Is(err, bucket.ErrNotFound) {
			return nil
		}
		return err
	})
	return string(content), err
}

func (c *Claim) stamps() []string { return strings.Fields(string(c.Saved)) }

// keep saves the stamps that the folder's claims may have.
func (c *Claim) keep(stamps []string) (err error) {
	if content := []byte(strings.Join(stamps, "\n")); string(content) != string(c.Saved) {
		if err = c.Save(content); err == nil {
			c.Saved = content
		}
	}
	return err
}

// restamp publishes a new stamp, once it is saved with the earlier ones and some others.
func (t *Tier) restamp(others ...string) error {
	c, stamp := t.Claim, rand.Text()
	if err := c.keep(slices.Concat(c.stamps(), others, []string{stamp})); err != nil {
		return err
	}
	c.stamp, c.published = stamp, false
	return t.publish()
}

func (t *Tier) publish() error {
	c := t.Claim
	c.renewals++
	err := t.request(sweepTimeout, func(ctx context.Context) error {
		return t.Bucket.Put(ctx, t.Folder()+t.claimName(), fmt.Appendln(nil, c.stamp, c.renewals))
	})
	c.published = c.published || err == nil
	return err
}

// claimUpload keeps earlier copies of the folder from taking its claim for theirs, as they will not know of the next object.
func (t *Tier) claimUpload() {
	if c := t.Claim; c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.published {
			_ = t.restamp() // a full disk or a failing bucket holds the upload up by itself
		}
	}
}
