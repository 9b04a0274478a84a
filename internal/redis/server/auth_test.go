package server

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
)

func TestWrongPasswordsLockNobodyOut(t *testing.T) {
	users := testUsers(t)
	synctest.Test(t, func(t *testing.T) {
		p, err := newPasswords(users)
		must(t, err)
		var others sync.WaitGroup
		for i := range 40 {
			others.Go(func() {
				if _, err := p.check([]byte("default"), []byte("last month's")); !errors.Is(err, errWrongPassword) {
					t.Errorf("an old password got %v", err)
				}
			})
			others.Go(func() { _, _ = p.check([]byte("reader"), []byte{'a', byte(1 + i)}) })
		}
		synctest.Wait()
		for _, name := range []string{"root", "default"} {
			if _, err := p.check([]byte(name), []byte(name+"-secret")); err != nil {
				t.Errorf("%s got %v", name, err)
			}
		}
		others.Wait()
	})
}
