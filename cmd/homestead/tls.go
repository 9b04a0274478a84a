package main

import (
	"crypto/tls"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/homestead-db/homestead/internal/node/config"
)

// tlsFlags say whether a client uses TLS, whom it trusts, and what it shows.
type tlsFlags struct {
	useTLS                    bool
	caFile, certFile, keyFile string
}

func (f *tlsFlags) bindTLS(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.BoolVar(&f.useTLS, "tls", false, "use TLS, trusting the system's certificate authorities")
	flags.StringVar(&f.caFile, "ca-file", "", "use TLS, trusting the authority in this `file`, such as the cluster's ca.pem")
	flags.StringVar(&f.certFile, "cert-file", "", "use TLS, and show the client's certificate in this `file`")
	flags.StringVar(&f.keyFile, "cert-key-file", "", "the `file` with that certificate's key")
	cmd.MarkFlagsRequiredTogether("cert-file", "cert-key-file")
}

// tlsConfig returns nil for plain TCP.
func (f *tlsFlags) tlsConfig() (settings *tls.Config, err error) {
	if *f == (tlsFlags{}) {
		return nil, nil
	}
	if settings = (&tls.Config{MinVersion: tls.VersionTLS12}); f.certFile != "" {
		certificate, err := tls.LoadX509KeyPair(f.certFile, f.keyFile)
		if err != nil {
			return nil, fmt.Errorf("--cert-file and --cert-key-file: %w", err)
		}
		settings.Certificates = []tls.Certificate{certificate}
	}
	if f.caFile != "" {
		settings.RootCAs, err = config.ReadAuthorities(f.caFile)
	}
	return settings, err
}

// words returns those that were given, for another command.
func (f *tlsFlags) words() (words []string) {
	if f.caFile != "" {
		words = append(words, "--ca-file", f.caFile)
	} else if f.useTLS {
		words = append(words, "--tls")
	}
	if f.certFile != "" {
		words = append(words, "--cert-file", f.certFile, "--cert-key-file", f.keyFile)
	}
	return words
}
