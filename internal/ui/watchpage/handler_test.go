package watchpage

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"reflect"
	"regexp"
	"testing"
)

func TestPageAndItsReferencesAreServedUnderPrefix(t *testing.T) {
	expected := Options{Stream: "</script>", EdgeURLs: []string{"http://127.0.0.1:1"}}
	handler := http.StripPrefix("/watch", NewHandler(expected))
	getFile := func(name string) []byte {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/watch/"+name, nil))
		if recorder.Code != http.StatusOK {
			t.Fatalf("GET %q: expected status 200, got %d", name, recorder.Code)
		}
		return recorder.Body.Bytes()
	}

	references := regexp.MustCompile(`(?:src|href)="([^":]+)"`).FindAllSubmatch(getFile(""), -1)
	if len(references) == 0 {
		t.Fatal("the page references no file")
	}
	for _, reference := range references {
		getFile(string(reference[1]))
	}
	var actual Options
	if err := json.Unmarshal(getFile("options.json"), &actual); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("options: expected %+v, got %+v", expected, actual)
	}
}
