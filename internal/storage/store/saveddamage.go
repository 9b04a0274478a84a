package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/storage/history"
	"github.com/homestead-db/homestead/internal/storage/lsm"
	"github.com/homestead-db/homestead/internal/storage/upkeep"
)

// A savedDamage is what a stamp remembers of a bank's, so that no restart makes it pass for sound.
type savedDamage struct {
	flawed []history.Number
	said   string // of any that goes beyond those files
	// inFile says that the scrub would find that again, if it is still there.
	inFile bool
}

func (d *savedDamage) Code(c *wire.Codec) {
	wire.Ints(c, &d.flawed, math.MaxInt32)
	c.String(&d.said)
	c.Bool(&d.inFile)
}

func (d savedDamage) equal(e savedDamage) bool {
	return slices.Equal(d.flawed, e.flawed) && d.said == e.said && d.inFile == e.inFile
}

// damageToSave returns the last that was saved, while the bank on disk is not the one in memory.
func (sh *Bank) damageToSave(last savedDamage) savedDamage {
	d := savedDamage{flawed: sh.flaws.Files()}
	if err := sh.damage.Load(); err != nil {
		d.said = (*err).Error()
		d.inFile = errors.As(*err, new(*lsm.Damage)) || errors.As(*err, new(*history.Flaw)) || errors.Is(*err, upkeep.ErrTooFlawed)
	} else if err := sh.suspect.Load(); err != nil {
		d.said, d.inFile = (*err).Error(), true
	}
	if sh.void.Load() {
		return last
	}
	return d
}

// remember is for a start.
func (sh *Bank) remember(d savedDamage) {
	for _, n := range d.flawed {
		if sh.files.Load().Find(n) != nil { // or else that commit mended it
			sh.flaws.Add(n.Flawed())
		}
	}
	err := fmt.Errorf("%w: %s", ErrDamaged, strings.TrimPrefix(d.said, ErrDamaged.Error()+": "))
	if d.inFile {
		sh.suspect.Store(&err)
		sh.saved.scrub = upkeep.Cursor{}
	} else if d.said != "" {
		sh.damage.Store(&err)
	}
}
