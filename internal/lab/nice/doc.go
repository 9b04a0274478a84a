// Package nice keeps the tests that only compute, on every processor, from starving those
// that "go test ./..." runs beside them. A starved node looks like a failed one.
package nice

// lowest is the niceness of a process that gives way to all others.
const lowest = 19
