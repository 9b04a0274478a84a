package node

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/homestead-db/homestead/internal/node/config"
	"github.com/homestead-db/homestead/internal/redis/audit"
	"github.com/homestead-db/homestead/internal/storage/marks"
	"github.com/homestead-db/homestead/internal/sys/atomicfile"
)

// CheckPaths tries every place that a process will write, and names all that it cannot. A
// container's root is often read-only, and a process meets some of these only much later.
func CheckPaths(p *config.Process) error {
	const remedy = "set XDG_CACHE_HOME to a folder that it can write"
	var problems []error
	if p.AuditFile != "" {
		problems = append(problems, explain(audit.Try(p.AuditFile), "it is the `audit_file`"))
	}
	if p.IsGateway() {
		return errors.Join(problems...)
	}
	problems = append(problems,
		explain(atomicfile.Try(p.Dir), "it is the node's `dir`"),
		explain(marks.Check(), "the node keeps its marks there, which tell a crash from an old disk"),
		explain(marks.CheckNotes(p.Dir), "the node notes in its cache which folder it serves from: "+remedy+", outside `dir`"),
	)
	for _, part := range []string{storeFolder, logFolder} {
		dir := filepath.Join(p.Dir, part)
		problems = append(problems, cmp.Or(atomicfile.Try(dir), mayChangeAll(dir)))
	}
	return errors.Join(append(problems, checkMarkers(p))...)
}

func explain(err error, why string) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; %s", err, why)
}
