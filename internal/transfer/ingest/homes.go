package ingest

import (
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/redis/go-redis/v9"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/progress"
)

// readHomes visits the rows of a CSV file with a hash tag and a region in each.
func readHomes(path string, regions []string, visit func(name []byte, region string) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // which was only read
	rows := csv.NewReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	rows.FieldsPerRecord, rows.TrimLeadingSpace, rows.ReuseRecord = -1, true, true
	chosen := map[uint64]int{}
	for first := true; ; {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			if len(chosen) == 0 {
				return fmt.Errorf("%s has no row with a hash tag and a region", path)
			}
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for i := range row {
			row[i] = strings.TrimSpace(row[i])
		}
		for len(row) > 0 && row[len(row)-1] == "" {
			row = row[:len(row)-1]
		}
		if len(row) == 0 {
			continue
		}
		line, _ := rows.FieldPos(0)
		if len(row) != 2 || row[0] == "" {
			return fmt.Errorf("%s, line %d: want a hash tag, a comma and a region, not %.100q", path, line, strings.Join(row, ","))
		}
		region := findRegion(regions, row[1])
		heading := first && slices.Contains([]string{"region", "home"}, strings.ToLower(row[1]))
		if first = false; region < 0 && heading {
			continue
		} else if region < 0 {
			return fmt.Errorf("%s, line %d: %.100q is none of the regions, which are %s", path, line, row[1], strings.Join(regions, ", "))
		}
		name := partition.Of([]byte(row[0]))
		if earlier, twice := chosen[partition.Hash(name)]; twice && earlier != region {
			return fmt.Errorf("%s, line %d: %.100q was given the home %s on an earlier line", path, line, name, regions[earlier])
		}
		chosen[partition.Hash(name)] = region
		if err := visit(name, regions[region]); err != nil {
			return err
		}
	}
}

func findRegion(regions []string, word string) int {
	return slices.IndexFunc(regions, func(name string) bool { return strings.EqualFold(name, word) })
}

func (j *job) eachHome(visit func(name []byte, region string) error) error {
	regions := strings.Split(j.Cluster.Info["regions"], ",")
	if j.Homes != "" && j.fileHomes == nil {
		return readHomes(j.Homes, regions, visit)
	}
	for name, home := range j.fileHomes {
		region := findRegion(regions, home.Value())
		if region < 0 {
			return fmt.Errorf(`%s gives %.100q the home %.100q, which is none of the regions: %s. Change it, take "home" out of the lines, or give --homes`,
				j.Homes, name, home.Value(), strings.Join(regions, ", "))
		} else if err := visit([]byte(name), regions[region]); err != nil {
			return err
		}
	}
	return nil
}

// moveHomes comes last, as the import's own writes would draw the homes back. It moves only partitions that it
// has keys in, and none that is pinned.
func (j *job) moveHomes(ctx context.Context) error {
	if j.Homes == "" {
		return nil
	}
	var total int64
	var passed set[string]
	if err := j.eachHome(func(name []byte, _ string) error {
		if j.ledger.hasPartition(name) {
			total++
		} else {
			passed.put(string(name), true)
		}
		return nil
	}); err != nil {
		return err
	}
	partitions := func(n int64) string { return strings.Replace(progress.Keys(n), "key", "partition", 1) }
	meter := progress.New(j.Out, "Moving homes", partitions, total)
	defer meter.Stop()
	var pinned set[string]
	loader := j.Cluster.NewLoader(ctx)
	err := j.eachHome(func(name []byte, region string) error {
		if !j.ledger.hasPartition(name) {
			return nil
		}
		meter.Add(1)
		return loader.Do(name, load.Command{"HS.MOVE", name, region, "KEEPPIN"}, func(answer *redis.Cmd) error {
			if redis.HasErrorPrefix(answer.Err(), "PINNED") {
				pinned.put(string(name), true)
			} else if answer.Err() != nil {
				return fmt.Errorf("moving %s: %w", quote(name), answer.Err())
			}
			return nil
		})
	})
	if err = cmp.Or(loader.Flush(), err); err != nil {
		return err
	}
	if meter.Done(); pinned.size() > 0 {
		say(j.Out, "A pin keeps %s in another region than %s names: %s", partitions(pinned.size()), j.Homes, examples(pinned.all()))
	}
	if passed.size() > 0 {
		say(j.Out, "No home was set for %s in %s, as no key with the tag was imported: %s", partitions(passed.size()), j.Homes, examples(passed.all()))
	}
	return nil
}
