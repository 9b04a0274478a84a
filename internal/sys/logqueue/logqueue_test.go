package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
)

func TestAStalledReaderMissesLinesAndIsToldSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, kept, written = 1 << 10, roomBytes >> 10, 5000
		reader, writer := io.Pipe()
		var q *Queue
		q = New(writer, func(dropped uint64) { _, _ = fmt.Fprintln(q, "dropped", dropped) })
		for i := range written {
			_, _ = fmt.Fprintf(q, "%0*d\n", lineBytes-1, i)
		}
		q.Flush() // which gives up

		lines := bufio.NewScanner(reader)
		for i := range kept {
			if !lines.Scan() || lines.Text() != fmt.Sprintf("%0*d", lineBytes-1, i) {
				t.Fatalf("line %d is %q", i, lines.Text())
			}
		}
		if !lines.Scan() || lines.Text() != fmt.Sprint("dropped ", written-kept) || q.Dropped() != written-kept {
			t.Fatalf("the last line is %q, with %d dropped", lines.Text(), q.Dropped())
		}
	})
}

func TestLinesForAReaderThatIsGoneAreCounted(t *testing.T) {
	reader, writer := io.Pipe()
	_ = reader.Close()
	q := New(writer, func(uint64) { t.Error("the reader has not come back") })
	for range 3 {
		if _, err := fmt.Fprintln(q, "line"); err != nil {
			t.Fatal(err)
		}
	}
	if q.Flush(); q.Dropped() != 3 {
		t.Errorf("%d lines were dropped", q.Dropped())
	}
}
