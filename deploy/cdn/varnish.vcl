# Varnish in front of two edges' /cdn/. Replace CDN_TOKEN.
vcl 4.1;

# Varnish Cache speaks no TLS to a backend, so HAProxy does, with varnish-tls.cfg. It also chooses the edge.
backend edge { .host = "127.0.0.1:8082"; }

sub vcl_recv {
    if (req.url !~ "^/cdn/") { return (synth(404)); }
    # A player that sends CMCD in headers makes a preflight request for every URL, which no cache would share.
    if (req.method == "OPTIONS") { return (synth(204)); }
    unset req.http.Cookie;
    unset req.http.Authorization;
    # A player's CMCD parameter differs in every request, and does not change the response.
    set req.url = regsub(regsub(req.url, "([?&])CMCD=[^&]*&?", "\1"), "[?&]$", "");
}

sub vcl_backend_fetch { set bereq.http.Authorization = "Bearer CDN_TOKEN"; }

sub vcl_backend_response {
    # The default grace period would serve playlists that are 10 s old.
    set beresp.grace = 0s;
    # Shaka Player falls behind by the lifetime of a reload of parts, and Cache-Control cannot name less than 1 s.
    if (bereq.url ~ "/parts\.m3u8\?.*_HLS_part=") {
        set beresp.ttl = 0.2s;
        set beresp.keep = 10s;
    }
    # After an uncacheable error, Varnish would forward every request for the URL. keep retains the error for the requests that have waited for it.
    if (beresp.status >= 500) {
        set beresp.ttl = 0.1s;
        set beresp.keep = 10s;
        return (deliver);
    }
}

# HAProxy closes the requests in flight when it leaves an edge.
sub vcl_backend_error { return (retry); }

# A browser hides the errors of Varnish and HAProxy from the player without this header, and hls.js then does not retry.
sub vcl_deliver { set resp.http.Access-Control-Allow-Origin = "*"; }
sub vcl_synth {
    set resp.http.Access-Control-Allow-Origin = "*";
    if (resp.status == 204) {
        set resp.http.Access-Control-Allow-Headers = "Authorization, Range, *";
        set resp.http.Access-Control-Max-Age = "86400";
        return (deliver);
    }
}
