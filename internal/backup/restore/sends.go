package restore

import (
	"context"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/backup/archive"
	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/data/restores"
	"github.com/homestead-db/homestead/internal/data/sends"
)

// A send is any command, so nobody knows its inverse, or which keys paid for it. To take one side back would
// leave the other standing. So a chosen user who has made or received one since the moment is left alone.

const errOtherSends load.Refusal = restores.LoadSendsCode

// unlessSent puts the step by which a user's home tests that before some others.
func (j *job) unlessSent(u *user, steps ...load.Command) []load.Command {
	if j.BreakSends {
		return steps
	}
	return slices.Insert(steps, 0, u.step(0, restores.LoadCounter, u.Counter))
}

// afterRoom puts both unlessSent and makeRoom before some steps. The first must see the keys, but a user who has some is reported for that.
func (j *job) afterRoom(u *user, steps ...load.Command) []load.Command {
	if u.replaces {
		return j.unlessSent(u, slices.Insert(steps, 0, j.makeRoom(u))...)
	}
	return slices.Insert(j.unlessSent(u, steps...), 0, j.makeRoom(u))
}

// captureSends is for a moment from before format 7. The sends that were received in an earlier one show only in a copy of the shard.
func (j *job) captureSends(ctx context.Context) error {
	if j.BreakSends || !j.moment.BeganInFormat6() {
		return nil
	}
	j.sends = map[string]uint64{}
	err := eachPresent(ctx, j.cluster, j.Partitions, j.Scratch, j.Log, func(p *archive.Partition) error {
		if digest := sends.Digest(p.Effects); digest != 0 {
			j.sends[string(p.Name)] = digest
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("looking for sends since the moment, which --break-sends does without: %w; nothing was restored", err)
	}
	return nil
}

// hasOtherSends reports what captureSends has found of a user.
func (j *job) hasOtherSends(p *archive.Partition) bool {
	return j.sends != nil && j.sends[string(p.Name)] != sends.Digest(p.Effects)
}
