# Varnish in front of an edge's /cdn/. Replace the edge's address and CDN_TOKEN.
vcl 4.1;

backend edge { .host = "edge-1.example.com:8080"; }

sub vcl_recv {
    if (req.url !~ "^/cdn/") { return (synth(404)); }
    unset req.http.Cookie;
    unset req.http.Authorization;
}

sub vcl_backend_fetch { set bereq.http.Authorization = "Bearer CDN_TOKEN"; }

# The default grace period would serve playlists that are 10 s old.
sub vcl_backend_response { set beresp.grace = 0s; }
