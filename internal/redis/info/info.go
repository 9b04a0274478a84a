// Package info lays out the replies to INFO and CONFIG GET as Valkey does.
package info

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/homestead-db/homestead/internal/redis/activity"
	"github.com/homestead-db/homestead/internal/redis/resp"
)

// A Section is a part of the reply to INFO.
type Section struct {
	Name   string
	Fields resp.Fields
	// Compute, unless nil, replaces Fields when the section is wanted. It is told whether the request names the section.
	Compute func(named bool) (resp.Fields, error)
	// Optional says that the section is left out by default.
	Optional bool
}

// Text returns the sections that INFO's arguments select, which must be in lower case.
func Text(sections []Section, wanted []string) (resp.Text, error) {
	all := slices.Contains(wanted, "all") || slices.Contains(wanted, "everything")
	defaults := len(wanted) == 0 || slices.Contains(wanted, "default")
	var out []byte
	for _, s := range sections {
		named := slices.Contains(wanted, strings.ToLower(s.Name))
		if !named && !all && (!defaults || s.Optional) {
			continue
		}
		if s.Compute != nil {
			var err error
			if s.Fields, err = s.Compute(named); err != nil {
				return "", err
			}
		}
		if len(out) > 0 {
			out = append(out, "\r\n"...)
		}
		out = AppendLines(fmt.Appendf(out, "# %s\r\n", s.Name), s.Fields)
	}
	return resp.Text(out), nil
}

// AppendLines appends a line of name:value for each field.
func AppendLines(out []byte, fields resp.Fields) []byte {
	for field := range slices.Chunk(fields, 2) {
		out = fmt.Appendf(out, "%s:%v\r\n", field[0], field[1])
	}
	return out
}

// Memory describes the process's memory.
func Memory() Section {
	heap, resident := activity.Memory()
	return Section{Name: "Memory", Fields: resp.Fields{
		"used_memory", heap, "used_memory_human", humanSize(heap), "used_memory_rss", resident, "used_memory_rss_human", humanSize(resident),
		"maxmemory", 0, "maxmemory_policy", "noeviction",
	}}
}

func humanSize(bytes uint64) string { return fmt.Sprintf("%.2fM", float64(bytes)/(1<<20)) }

// CPU describes the process's processor time.
func CPU() Section {
	user, system := activity.ProcessorTime()
	return Section{Name: "CPU", Fields: resp.Fields{"used_cpu_sys", fmt.Sprintf("%.6f", system.Seconds()), "used_cpu_user", fmt.Sprintf("%.6f", user.Seconds())}}
}

// Matching returns the settings whose names match any of some patterns, which must be in lower case.
func Matching(settings [][2]string, patterns []string) (found resp.Fields) {
	for _, setting := range settings {
		matches := func(pattern string) bool {
			ok, _ := path.Match(pattern, setting[0]) // a bad pattern matches nothing
			return ok
		}
		if slices.ContainsFunc(patterns, matches) {
			found = append(found, setting[0], setting[1])
		}
	}
	return found
}
