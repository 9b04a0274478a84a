package server

import "github.com/homestead-db/homestead/internal/core/founding"

func (*fakeBackend) Founding() founding.ID { return founding.Inherited }
