# CI runs each real-time test on its own cores

> Each test of real processes is a job with its own cores, network namespace and temporary directory. The measurements are in progress.
