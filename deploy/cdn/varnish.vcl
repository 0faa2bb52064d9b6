# Varnish in front of an edge's /cdn/. Replace CDN_TOKEN.
vcl 4.1;

# Varnish Cache speaks no TLS to a backend, so HAProxy does, with varnish-tls.cfg.
backend edge { .host = "127.0.0.1:8082"; }

sub vcl_recv {
    if (req.url !~ "^/cdn/") { return (synth(404)); }
    unset req.http.Cookie;
    unset req.http.Authorization;
}

sub vcl_backend_fetch { set bereq.http.Authorization = "Bearer CDN_TOKEN"; }

# The default grace period would serve playlists that are 10 s old.
sub vcl_backend_response { set beresp.grace = 0s; }
