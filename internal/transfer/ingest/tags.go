package ingest

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"

	"github.com/homestead-db/homestead/internal/base/partition"
)

// Tags are rules that give keys hash tags. The first that matches a key puts braces around what its group matched.
type Tags []*regexp.Regexp

// ParseTags compiles rules.
func ParseTags(patterns []string) (tags Tags, err error) {
	for _, pattern := range patterns {
		rule, err := regexp.Compile(pattern)
		if err != nil {
			return nil, fmt.Errorf("--tag: %w", err)
		} else if rule.NumSubexp() != 1 {
			return nil, fmt.Errorf(`--tag %q must have one group in parentheses, for the part that becomes the tag, as in '^cart:(\d+)'`, pattern)
		}
		tags = append(tags, rule)
	}
	return tags, nil
}

// apply returns a key's name in the cluster. One that has a tag keeps it. ok is false if the braces would make no such tag.
func (t Tags) apply(key []byte) (name []byte, ok bool) {
	if len(t) == 0 || len(partition.Of(key)) < len(key) {
		return key, true
	}
	for _, rule := range t {
		if at := rule.FindSubmatchIndex(key); at != nil && at[2] >= 0 {
			tag := key[at[2]:at[3]]
			name = slices.Concat(key[:at[2]], []byte("{"), tag, []byte("}"), key[at[3]:])
			return name, bytes.Equal(partition.Of(name), tag)
		}
	}
	return key, true
}

// nameOf is apply for a key that keeps its name if it can have no other.
func (t Tags) nameOf(key string) string {
	if name, ok := t.apply([]byte(key)); ok && len(name) != len(key) {
		return string(name)
	}
	return key
}

// undo returns the one other key that would be given a name, if there is one.
func (t Tags) undo(name []byte) (key []byte, ok bool) {
	tag := partition.Of(name)
	if len(t) == 0 || len(tag) == len(name) {
		return nil, false
	}
	brace := bytes.IndexByte(name, '{')
	key = slices.Concat(name[:brace], tag, name[brace+len(tag)+2:])
	again, ok := t.apply(key)
	return key, ok && bytes.Equal(again, name)
}
