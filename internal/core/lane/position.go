package lane

import "github.com/homestead-db/homestead/internal/base/lanepos"

type (
	// ID names a lane.
	ID = lanepos.ID
	// Epoch numbers one ownership of a lane.
	Epoch = lanepos.Epoch
	// Position counts a lane's entries.
	Position = lanepos.Position
	// Term orders the leaders of an owning cell.
	Term = lanepos.Term
	// Point identifies an entry.
	Point = lanepos.Point
	// Vector holds a position in each lane.
	Vector = lanepos.Vector
	// Date is in milliseconds since 1970.
	Date = lanepos.Date
)
