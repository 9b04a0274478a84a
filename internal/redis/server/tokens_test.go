package server

import (
	"time"

	"github.com/homestead-db/homestead/internal/core/founding"
)

func (*fakeBackend) Founding() founding.ID { return founding.Inherited }

func (b *fakeBackend) SessionDate() time.Duration { return time.Duration(b.Time().UnixNano()) }
