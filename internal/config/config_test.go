package config

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

const minimalFile = `nodes:
  - name: origin-1
    tier: origin
    listen: 127.0.0.1:8000
    peer_listen: 127.0.0.1:8001
    admin_listen: 127.0.0.1:8002
`

const edgeLine = "  - {name: edge-1, tier: edge, listen: 127.0.0.1:8003, peer_listen: 127.0.0.1:8004, admin_listen: 127.0.0.1:8005}\n"

func mustParse(t testing.TB, content string) *Cluster {
	t.Helper()
	cluster, err := Parse("/etc/segrelay/cluster.yaml", []byte(content))
	if err != nil {
		t.Fatal(err)
	}
	cluster.Digest = ""
	return cluster
}

func mustRender(t testing.TB, cluster *Cluster) string {
	t.Helper()
	content, err := Render(cluster)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func renderLocalFile(t testing.TB, sizes TierSizes) string {
	cluster := NewDefaultCluster()
	cluster.Nodes = NewLocalNodes(sizes, 8000)
	return mustRender(t, cluster)
}

func TestGeneratedFileShowsTheDefaults(t *testing.T) {
	expected, actual := mustParse(t, minimalFile), mustParse(t, renderLocalFile(t, TierSizes{Origins: 1}))
	if mustRender(t, expected) != mustRender(t, actual) {
		t.Fatalf("expected %+v, got %+v", expected, actual)
	}
}

// A key that the template lacks would be undocumented, and Render would drop its value.
func TestGeneratedFileNamesEveryKey(t *testing.T) {
	content := renderLocalFile(t, TierSizes{Origins: 1})
	for _, value := range []any{Cluster{}, Window{}, Ingest{}, Viewer{}, Stream{}, Node{}} {
		for _, field := range listStructFields(reflect.TypeOf(value)) {
			if !strings.Contains(content, field.key) {
				t.Errorf("the generated file lacks the key %s of %T", field.key, value)
			}
		}
	}
}

func TestQuotedNumbersAndBooleansKeepTheirValues(t *testing.T) {
	viewer := mustParse(t, `viewer: {max_viewers: "1300", reload_timeout: "2.5", content_steering: 'false'}`+"\n"+minimalFile).Viewer
	if viewer.MaxViewers != 1300 || viewer.ReloadTimeout != 2.5 || viewer.ContentSteering {
		t.Errorf("expected 1300, 2.5 and false, got %+v", viewer)
	}
}

func TestOmittedAddressesAndRelativePathsAreDerived(t *testing.T) {
	cluster := mustParse(t, "viewer: {tls_cert: tls/cert.pem, tls_key: /key.pem}\n"+minimalFile+edgeLine+
		`  - {name: edge-2, tier: edge, listen: ":443", url: "https://e2.example/", peer_listen: ":1", peer_address: "[::1]:1", admin_listen: ":2"}`)
	origin, edge, wildcardEdge := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	expected := "http://127.0.0.1:8000 https://127.0.0.1:8003 127.0.0.1:8004 http://127.0.0.1:8005 https://e2.example http://[::1]:2 " +
		"/etc/segrelay/credentials /etc/segrelay/tls/cert.pem /key.pem\n"
	actual := fmt.Sprintln(origin.URL, edge.URL, edge.PeerAddress, edge.AdminURL, wildcardEdge.URL, wildcardEdge.AdminURL,
		cluster.CredentialsDirectory, cluster.Viewer.TLSCert, cluster.Viewer.TLSKey)
	if actual != expected {
		t.Fatalf("expected %s, got %s", expected, actual)
	}
}

func TestErrorsNameFileLineKeyAndAcceptedValues(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(minimalFile, old, replacement, 1) }
	for _, test := range []struct{ content, expected string }{
		{"", "1: the file is empty"},
		{"- a\n", "1: expected a mapping with the keys version, "},
		{minimalFile + "---\nversion: 1\n", "7: expected one YAML document"},
		{minimalFile + "version: 2\n", "7: version: expected 1, got 2"},
		{minimalFile + "window:\n  listed: 3\n", "8: window.listed: unknown key; expected one of listed_segments, retained_segments, max_bytes"},
		{minimalFile + "window:\n  listed_segments: 1.9\n", `8: window.listed_segments: expected an integer`},
		{minimalFile + "window:\n  listed_segments: 70\n", "7: window.retained_segments: expected more than listed_segments (70)"},
		{minimalFile + "window:\n  max_bytes: 2 gigs\n", `8: window.max_bytes: expected a size such as 512KiB, 64MiB or 2GiB, got "2 gigs"`},
		{minimalFile + "viewer:\n  max_bandwidth: 100\n", "8: viewer.max_bandwidth: expected a bit rate"},
		{minimalFile + "viewer:\n  max_bandwidth: 100MBps\n", "8: viewer.max_bandwidth: expected a bit rate"},
		{minimalFile + "viewer:\n  max_viewers: -1\n", "8: viewer.max_viewers: expected an integer"},
		{minimalFile + "viewer:\n  tls_cert: a.pem\n", "8: viewer.tls_cert: expected both tls_cert and tls_key"},
		{minimalFile + "drain_timeout: 30\n", `7: drain_timeout: expected a duration such as 500ms, 30s or 2m, got "30"`},
		{minimalFile + "ingest:\n  allowed_streams: final\n", "8: ingest.allowed_streams: expected a list"},
		{minimalFile + "streams:\n  - name: ../x\n", `8: streams[0].name: invalid name "../x"`},
		{minimalFile + "streams:\n  - name: a\n  - name: a\n", `9: streams[1].name: duplicate stream "a"; first listed on line 8`},
		{minimalFile + "streams:\n  - name: a\n    jwt:\n", "9: streams[0].jwt.key_files: expected at least one"},
		{minimalFile + "    tier: edge\n", "7: nodes[0].tier: duplicate key; first set on line 3"},
		{minimalFile + "    disabled: maybe\n", `7: nodes[0].disabled: expected true or false, got "maybe"`},
		{minimalFile + "    disabled: true\n", "1: nodes: expected 1 or 2 enabled nodes with tier origin, got 0"},
		{minimalFile + "    url: http://a/b\n", "7: nodes[0].url: expected http://host[:port]"},
		{minimalFile + edgeLine + edgeLine, `8: nodes[2].name: "edge-1" is already used by an earlier entry (edge-1)`},
		{minimalFile + strings.Replace(edgeLine, "8005", "8000", 1), `7: nodes[1].admin_listen: "127.0.0.1:8000" is already used by an earlier entry (origin-1)`},
		{replace("tier: origin", "tier: orgin"), `3: nodes[0].tier: expected origin, shield, regional or edge, got "orgin"`},
		{replace("origin-1", "../origin"), "2: nodes[0].name: expected 1 to 63 lowercase"},
		{replace("origin-1", "publisher"), `2: nodes[0].name: "publisher" is reserved`},
		{replace("8000", "80000"), "4: nodes[0].listen: expected host:port"},
		{replace("127.0.0.1:8001", "0.0.0.0:8001"), "2: nodes[0].peer_address: expected the host:port that other nodes dial"},
	} {
		_, err := Parse("c.yaml", []byte(test.content))
		if _, ok := errors.AsType[*Error](err); !ok || !strings.Contains(err.Error(), "c.yaml:"+test.expected) {
			t.Errorf("expected c.yaml:%s, got %v", test.expected, err)
		}
	}
}

func TestSyntaxErrorNamesFileAndLine(t *testing.T) {
	_, err := Parse("c.yaml", []byte(minimalFile+"\tzone: a\n"))
	if err == nil || !strings.Contains(err.Error(), "c.yaml:7:") {
		t.Fatalf("expected an error at c.yaml:7, got %v", err)
	}
}

func TestErrorOmitsTokenGivenInsteadOfDigest(t *testing.T) {
	for _, value := range []string{"s3cret", "[s3cret]"} {
		_, err := Parse("c.yaml", []byte(minimalFile+"streams: [{name: a, ingest_token_sha256: "+value+"}]"))
		if err == nil || strings.Contains(err.Error(), "s3cret") {
			t.Errorf("expected an error without the token, got %v", err)
		}
	}
}

func TestStreamAcceptsOnlyListedTokens(t *testing.T) {
	cluster := mustParse(t, fmt.Sprintf("%sstreams: [{name: a, ingest_token_sha256: [%s, %s]}]",
		minimalFile, HashIngestToken("old"), strings.ToUpper(HashIngestToken("new"))))
	for token, expected := range map[string]bool{"old": true, "new": true, "": false, HashIngestToken("old"): false} {
		if actual := cluster.GetStream("a").AcceptsIngestToken(token); actual != expected {
			t.Errorf("token %q: expected %v, got %v", token, expected, actual)
		}
	}
	if cluster.GetStream("b").AcceptsIngestToken("old") {
		t.Error("the token of stream a is accepted for stream b")
	}
}

func TestLineEndingsAndByteOrderMarkHaveNoEffect(t *testing.T) {
	content := renderLocalFile(t, TierSizes{2, 1, 1, 2})
	expected := mustParse(t, content)
	for name, variant := range map[string]string{
		"CRLF":        strings.ReplaceAll(content, "\n", "\r\n"),
		"BOM":         "\ufeff" + content,
		"blank lines": "\n" + strings.ReplaceAll(content, "\n", "\n  \n"),
		"markers":     "---\n" + content + "---\n",
	} {
		if actual := mustParse(t, variant); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: expected %+v, got %+v", name, expected, actual)
		}
	}
}

func TestRenderedValuesParseUnchanged(t *testing.T) {
	rapid.Check(t, func(check *rapid.T) {
		expected := mustParse(t, minimalFile)
		expected.Window.MaxBytes = ByteSize(rapid.Int64Range(1<<26, 1<<45).Draw(check, "size"))
		expected.Viewer.MaxBandwidth = BitRate(rapid.Int64Range(0, 1<<40).Draw(check, "rate"))
		expected.Nodes[0].MaxViewers = new(rapid.IntRange(0, 5).Draw(check, "viewers"))
		expected.Streams = []Stream{{
			Name: rapid.StringMatching(`[a-z0-9]{1,5}|null|true|1e3`).Draw(check, "name"),
			JWT:  &JWT{KeyFiles: []Path{"/key"}, Issuer: rapid.String().Draw(check, "issuer")},
		}}
		actual := mustParse(t, mustRender(t, expected))
		actual.Ingest.AllowedStreams = nil
		if !reflect.DeepEqual(actual, expected) {
			check.Fatalf("expected %+v, got %+v", expected, actual)
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add(minimalFile + edgeLine)
	f.Add(renderLocalFile(f, TierSizes{2, 1, 1, 1}))
	f.Add("nodes: &a [*a]\nstreams: [&s {name: a, jwt: *s}, *s]\n")
	f.Fuzz(func(t *testing.T, content string) {
		cluster, err := Parse("/c.yaml", []byte(content))
		if err != nil {
			return
		}
		if rendered := mustRender(t, cluster); mustRender(t, mustParse(t, rendered)) != rendered {
			t.Fatalf("the rendered file parses to other values:\n%s", rendered)
		}
	})
}

func BenchmarkParse974Nodes(b *testing.B) {
	content := renderLocalFile(b, TierSizes{2, 12, 60, 900})
	b.ReportAllocs()
	for b.Loop() {
		mustParse(b, content)
	}
}
