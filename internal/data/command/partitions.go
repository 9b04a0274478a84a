package command

import (
	"github.com/homestead-db/homestead/internal/data/layout"
)

// scanPartition is HS.SCAN. Its cursor is the part of a key's hash that is not the partition's.
func scanPartition(r *Runner, args [][]byte) error {
	cursor, err := parseCursor(args[2])
	if err != nil || cursor >= layout.GroupHashes {
		return errCursor
	}
	first := uint64(layout.GroupOf(r.Env.Partition))
	s := survey{hash: first + cursor, tagEnd: first + layout.GroupHashes, bytesLeft: maxScanBytes}
	if s.scanOptions, err = parseScanOptions(args[3:], layout.NoKind); err != nil || !r.MayScan() {
		return err
	}
	r.undeclared = true
	start, end, found := len(r.out), s.visitTiers(r, r.Store), 0
	for _, v := range s.visits {
		if v.hash < end && r.Env.Holds(v.key) && s.wants(r, &v) && (v.NextDeadline() == 0 || r.VersionOf(v.key) != 0) {
			r.addBulk(v.key)
			found++
		}
	}
	r.finishScan(start, 2, end%layout.GroupHashes, found)
	return nil
}
