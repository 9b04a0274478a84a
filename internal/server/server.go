// Package server turns clients' RESP requests into calls.
package server
