// Package manual checks the project's pages: their links, and the journal's index.
package manual
