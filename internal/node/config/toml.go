package config

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// formatVersion is the version of the files that this package generates.
const formatVersion = 1

// wrongType matches the library's message that names our Go types.
var wrongType = regexp.MustCompile(`^cannot decode TOML (\w+) into struct field \S+ of type \*?(\w+)$`)

func readTOML(path string, into any) error {
	data, err := readWhole(path)
	if err != nil {
		return err
	}
	return inFile(path, decodeTOML(data, into))
}

// decodeTOML refuses unknown keys. Its errors give positions and keys, but do
// not quote the file's lines, which may hold secrets.
func decodeTOML(data []byte, into any) error {
	data, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return err
	}
	err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		var p problems
		for _, e := range unknown.Errors {
			line, _ := e.Position()
			p.add("line %d: unknown key %q", line, strings.Join(e.Key(), "."))
		}
		return p.err()
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := syntax.Position()
		cause := wrongType.ReplaceAllString(strings.TrimPrefix(syntax.Error(), "toml: "), "the value must be of type $2, not $1")
		return fmt.Errorf("line %d, column %d: %s", line, column, cause)
	}
	return err
}

// A file that is cut between two entries still parses. So one that is copied between hosts says at its start how it ends.
// A copy that does not truncate first, as scp's, leaves the old file's end. So the two lines also share a tag.
const (
	closingLine = "# End of file."
	openingLine = "# This file is whole only with its closing comment."
)

// readWhole refuses a file that has opening lines, and not just the closing ones that go with those.
func readWhole(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	switch opened, closed := tagsOf(data, openingLine), tagsOf(data, closingLine); {
	case len(opened) > len(closed):
		return nil, fmt.Errorf("%s is cut short, as it lacks the line %q: copy it again", path, closingLine+opened[len(closed)])
	case len(opened) > 0 && !slices.Equal(opened, closed):
		return nil, fmt.Errorf("%s is cut short or has another file's end, as its only closing line must be %q: copy it again", path, closingLine+opened[0])
	}
	return data, err
}

// tagsOf returns the rest of each line that has a comment.
func tagsOf(data []byte, comment string) (tags []string) {
	for line := range strings.Lines(string(data)) {
		if _, tag, found := strings.Cut(line, comment); found {
			tags = append(tags, strings.TrimRight(tag, " \t\r\n"))
		}
	}
	return tags
}

func writeTOML(path, comment string, v any, forCopying bool) error {
	body, err := toml.Marshal(v)
	if err != nil {
		return err
	} else if forCopying {
		tag := sha256.Sum256(body) // which is never checked, so that the file can be edited
		body = fmt.Appendf(nil, "%s %.4x\n%s%s %.4[2]x\n", openingLine, tag, body, closingLine)
	}
	return atomicfile.WriteDurably(path, append([]byte("# "+comment+"\n"), body...), 0o600)
}

func inFile(path string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// problems collects all that is wrong with a file, so that one try shows it.
type problems []error

func (p *problems) add(format string, args ...any) { *p = append(*p, fmt.Errorf(format, args...)) }

func (p *problems) require(ok bool, format string, args ...any) {
	if !ok {
		p.add(format, args...)
	}
}

func (p *problems) check(what string, err error) { p.require(err == nil, "%s: %w", what, err) }

func (p *problems) requireVersion(version int) {
	p.require(version == formatVersion, "version must be %d, not %d", formatVersion, version)
}

func (p problems) err() error { return errors.Join(p...) }
