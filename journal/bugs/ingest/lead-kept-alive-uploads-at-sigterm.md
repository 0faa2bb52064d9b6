# Lead: kept-alive uploads fail at SIGTERM although systemd holds the socket

An independent tester, which is a model, suspected it. A held socket queues new connections only, and an exiting publisher closes its idle ones.

It did not reproduce with ffmpeg 5.1 and `-http_persistent 1`. Three restarts with SIGTERM, with 0, 1.5 and 3 s of downtime, lost no segment of either variant and reported nothing.
A client that does not repeat a request on a closed connection gets an error for it, so no acknowledged upload is lost. No other encoder was run.
