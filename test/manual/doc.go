// Package manual checks the project's pages: their links and length, and the journal's index.
package manual
