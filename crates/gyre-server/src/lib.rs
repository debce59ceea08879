//! The HTTP API of a Gyre node.
