package ingest

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"github.com/homestead-db/homestead/internal/backup/load"
)

func TestAnImportComparesOnlyOnceItsSourcesSendsHaveArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, arriveAt := range []int{10, 1000} {
			looks, compared := 0, false
			j := &job{source: FromServer(&load.Server{Info: map[string]string{"server_name": "homestead"}})}
			j.Out, j.WaitingSends = io.Discard, func(context.Context, *load.Server) (int, error) {
				if looks++; looks == 1 || looks >= arriveAt {
					return 0, nil
				}
				return 1, nil
			}
			err := (&pass{job: j, crew: &crew{ctx: t.Context()}}).compare(1, func() ([]*load.Part, error) {
				compared = true
				return nil, io.EOF
			})
			if err == nil || compared != (arriveAt == 10) || compared && looks < arriveAt {
				t.Errorf("sends arrive at look %d; after %d, that it compared is %v, with %v", arriveAt, looks, compared, err)
			}
		}
	})
}
