package knownbug

import "testing"

func TestAFailureIsASkip(t *testing.T) {
	var inner *testing.T
	t.Run("bug", func(t *testing.T) {
		inner = t
		Expect(t, "example", func(t testing.TB) { t.Fatal("it shows") })
	})
	if !inner.Skipped() {
		t.Error("the test was not skipped")
	}
}
