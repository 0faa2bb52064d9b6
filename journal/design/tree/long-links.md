# Long links

> Erasure-coded UDP below TLS on links of 20 ms or more. Over four hops of 160 ms with 1% loss, the p99 fell from 3.1 s to 0.36 s.
