// Package knownbug marks the tests that show a bug which is still open.
package knownbug

import (
	"fmt"
	"runtime"
	"testing"
)

// Expect runs a test that is expected to fail, and skips with its failure. The name is that of
// the bug's file under journal/bugs. The test has to fail every time: once it passes,
// the bug is fixed, and the mark must go.
func Expect(t *testing.T, name string, test func(t testing.TB)) {
	t.Helper()
	r, done := &recorder{TB: t}, make(chan struct{})
	go func() { // which FailNow ends
		defer close(done)
		test(r)
	}()
	if <-done; !r.failed {
		t.Fatalf("the known bug %q did not show: if it is fixed, make this a plain test, and take it off the known issues", name)
	}
	t.Skipf("known bug %q: %s", name, r.first)
}

// A recorder keeps a test's first failure to itself. Only the test's own goroutine may report one.
type recorder struct {
	testing.TB
	failed bool
	first  string
}

func (r *recorder) note(failure string) {
	if !r.failed {
		r.failed, r.first = true, failure
	}
}

func (r *recorder) Failed() bool                      { return r.failed }
func (r *recorder) Fail()                             { r.note("it failed") }
func (r *recorder) FailNow()                          { r.Fail(); runtime.Goexit() }
func (r *recorder) Error(args ...any)                 { r.note(fmt.Sprint(args...)) }
func (r *recorder) Errorf(format string, args ...any) { r.note(fmt.Sprintf(format, args...)) }
func (r *recorder) Fatal(args ...any)                 { r.Error(args...); r.FailNow() }
func (r *recorder) Fatalf(format string, args ...any) { r.Errorf(format, args...); r.FailNow() }
