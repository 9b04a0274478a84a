package bucket

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestOnlyAnS3ServersOwn404IsAMissingObject(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	for body, missing := range map[string]bool{"": false, "<html>404 Not Found</html>": false, "<Error><Code>NoSuchKey</Code></Error>": true} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, body, http.StatusNotFound) }))
		b, err := Open("s3://backups/p?region=r&endpoint=" + server.URL)
		if err == nil {
			_, err = b.Get(t.Context(), "k")
		}
		if server.Close(); err == nil || errors.Is(err, ErrNotFound) != missing {
			t.Errorf("%q gives %v", body, err)
		}
	}
}
