//! A distributed stream processor that keeps iterative graph results exact.
