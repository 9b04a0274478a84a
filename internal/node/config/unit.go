package config

import (
	"fmt"
	"strings"
)

// dropInFileName is the file in a node's folder that completes the shipped systemd unit.
const dropInFileName = "volumes.conf"

// dropIn has the unit wait for the volumes of a node's data, whose path the unit cannot know.
func dropIn(dir string) []byte {
	dir = strings.ReplaceAll(dir, "%", "%%")
	return fmt.Appendf(nil, "# For /etc/systemd/system/homestead.service.d\n[Unit]\nRequiresMountsFor=%q %q\n", dir+"/store", dir+"/log")
}
