package config

import (
	"net"
	"strings"
)

// checkCertificates checks what a description says of them.
func (d *description) checkCertificates(p *problems) {
	p.require(d.usesTLS() || d.ClientTLS == nil && d.PeerTLS == nil, "[client_tls] and [peer_tls] cannot go with tls = false")
	if t := d.ClientTLS; t != nil {
		p.require(t.CertFile != "" && t.KeyFile != "" || t.keyPair == keyPair{} && t.CAFile != "", "[client_tls] needs cert_file and key_file, or ca_file, or all three")
	}
	if t := d.PeerTLS; t != nil {
		p.require(t.CertFile != "" && t.KeyFile != "" && t.CAFile != "", "[peer_tls] needs cert_file, key_file and ca_file")
	}
	for _, region := range d.Regions {
		p.require(len(region.ClientNames) == 0 || d.usesTLS() && (d.ClientTLS == nil || d.ClientTLS.CertFile == ""),
			"region %q has client_names, which are only for the certificates that init issues to serve clients", region.Name)
		for _, name := range region.ClientNames {
			p.require(checkDialAddress(net.JoinHostPort(strings.TrimPrefix(name, "*."), "1")) == nil,
				"region %q: %q in client_names is not a host name or IP address", region.Name, name)
		}
	}
}

// certificatesOf returns the files that a member uses. In those from outside, {name} stands for its name.
func (d *description) certificatesOf(member string) (*clientTLS, *mutualTLS) {
	own := strings.NewReplacer("{name}", member).Replace
	clients, peers := clientTLS{keyPair: memberFiles}, mutualTLS{memberFiles, authorityFiles.CertFile}
	if t := d.ClientTLS; t != nil {
		if clients.CAFile = own(t.CAFile); t.CertFile != "" {
			clients.keyPair = keyPair{own(t.CertFile), own(t.KeyFile)}
		}
	}
	if t := d.PeerTLS; t != nil {
		peers = mutualTLS{keyPair{own(t.CertFile), own(t.KeyFile)}, own(t.CAFile)}
	}
	return &clients, &peers
}
