package cell

// What formats_test.go pins. It is outside the package, as it needs package host too.
type Records = records

var RecordKinds = recordKinds
