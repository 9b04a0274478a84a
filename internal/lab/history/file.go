package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

const fileVersion = 1

// A history file is JSON lines: this header, then one line for each operation.
// The count exposes a file that was cut short, which would otherwise pass for a
// shorter run.
type fileHeader struct {
	Version int     `json:"homestead_history"`
	Ops     int     `json:"ops"`
	Faults  []Fault `json:"faults"`
}

// Encode writes the history as JSON lines.
func (h *History) Encode(w io.Writer) error {
	buffered := bufio.NewWriter(w)
	encoder := json.NewEncoder(buffered)
	if err := encoder.Encode(fileHeader{fileVersion, len(h.Ops), h.Faults}); err != nil {
		return err
	}
	for i := range h.Ops {
		if err := encoder.Encode(&h.Ops[i]); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// Merge adds what Encode wrote to the history.
func (h *History) Merge(r io.Reader) error {
	decoder := json.NewDecoder(r)
	var header fileHeader
	if err := decoder.Decode(&header); err != nil {
		return fmt.Errorf("not a history: %w", err)
	}
	if header.Version != fileVersion {
		return fmt.Errorf("not a history of version %d", fileVersion)
	}
	h.Faults = append(h.Faults, header.Faults...)
	for i := range header.Ops {
		var op Op
		if err := errors.Join(decoder.Decode(&op), op.validate()); err != nil {
			return fmt.Errorf("operation %d of %d: %w", i+1, header.Ops, err)
		}
		h.Ops = append(h.Ops, op)
	}
	if decoder.More() {
		return errors.New("data follows the last operation")
	}
	return nil
}

func (op *Op) validate() error {
	switch {
	case op.End < op.Start:
		return errors.New("it ends before it starts")
	case op.Kind == Write && op.ID == 0:
		return errors.New("a write needs an id")
	case op.Kind != Audit && len(op.Journal) > 0:
		return errors.New("only an audit has a journal")
	}
	return nil
}
