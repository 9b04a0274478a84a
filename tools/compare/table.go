package main

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
)

// readTable reads back as much of a printed table as the plot needs. It skips
// any text around the table.
func readTable(path string) ([]trial, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	_, rows, _ := strings.Cut(string(text), tableHead)
	var trials []trial
	for row := range strings.Lines(rows) {
		cells := strings.Split(strings.TrimPrefix(row, "| "), " | ")
		if len(cells) < 4 {
			break
		}
		rate, rateErr := strconv.ParseFloat(cells[1], 64)
		writes, writesErr := parseMillis(cells[2])
		reads, readsErr := parseMillis(cells[3])
		if err := cmp.Or(rateErr, writesErr, readsErr); err != nil {
			return nil, fmt.Errorf("%s, row %d: %w", path, len(trials)+1, err)
		}
		t := trial{cells[0], &results.Report{Rate: rate}}
		t.Writes.P99, t.Reads.P99 = writes, reads
		trials = append(trials, t)
	}
	if len(trials) == 0 {
		return nil, fmt.Errorf("%s holds no table that this program printed", path)
	}
	return trials, nil
}

func parseMillis(cell string) (results.Millis, error) {
	if never := results.Millis(math.Inf(1)); cell == never.String() {
		return never, nil
	}
	millis, err := strconv.ParseFloat(cell, 64)
	return results.Millis(millis), err
}
