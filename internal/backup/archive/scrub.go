package archive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
)

// A listing shows that an object is there, but not that it is what was written. So each check of a
// follower's also reads a little of its generation, and all of it in turn.

// A scrub stops after so many reads, or once those have had so many bytes.
const scrubReads, scrubBytes = 16, 1 << 20

// A scrubRead is of one small object, or some blocks of a part.
type scrubRead struct {
	bytes int64
	do    func(context.Context) error
}

// Scrubber returns a function that reads the next few pieces of a finished generation, and returns any damage.
// That may run beside the generation's writer.
func (g *Generation) Scrubber() func(context.Context) error {
	twin := &Generation{archive: g.archive, Shard: g.Shard, folder: g.folder, From: g.From}
	var left []scrubRead
	return func(ctx context.Context) (err error) {
		if len(left) == 0 {
			left, err = twin.planScrub(ctx)
		}
		for reads, bytes := 0, int64(0); err == nil && len(left) > 0 && reads < scrubReads && bytes < scrubBytes; reads++ {
			err, bytes, left = left[0].do(ctx), bytes+left[0].bytes, left[1:]
		}
		return twin.explain(ctx, err)
	}
}

// planScrub draws the order, so that followers who take turns do not all read the same.
func (g *Generation) planScrub(ctx context.Context) (reads []scrubRead, _ error) {
	for _, folder := range []string{g.folder + logFolder, g.folder + erasedFolder} {
		found, err := g.archive.bucket.List(ctx, folder, "")
		if err != nil {
			return nil, err
		}
		for _, o := range found {
			if _, err := fmt.Sscanf(o.Name, countsLayout, new(uint64), new(uint64), new(uint64)); err == nil || o.Name == copyName {
				reads = append(reads, scrubRead{o.Bytes, func(ctx context.Context) error {
					_, err := g.archive.read(ctx, folder+o.Name)
					return err
				}})
			}
		}
	}
	var parts index
	if err := g.archive.load(ctx, g.folder+indexName, &parts); err != nil {
		return nil, err
	}
	for _, part := range parts {
		for blocks := range slices.Chunk(part.Blocks, scrubBytes/blockBytes) {
			reads = append(reads, g.scrubOf(part.Name, blocks))
		}
	}
	rand.Shuffle(len(reads), func(i, j int) { reads[i], reads[j] = reads[j], reads[i] })
	return reads, nil
}

func (g *Generation) scrubOf(name string, blocks []block) scrubRead {
	start, bytes := blocks[0].Offset, (&run{Blocks: blocks}).bytes()
	return scrubRead{bytes, func(ctx context.Context) error {
		data, err := g.archive.bucket.GetRange(ctx, name, start, bytes)
		for i := 0; i < len(blocks) && err == nil; i++ {
			_, err = g.archive.unseal(name, blocks[i].Offset, data[blocks[i].Offset-start:][:blocks[i].Bytes])
		}
		return asDamage(err)
	}}
}
