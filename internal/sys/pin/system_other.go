//go:build !linux

package pin

func mainThreadsSystem() system { return nil }
func currentThread() int        { return 0 }
