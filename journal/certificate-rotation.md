# Rotating certificates

## Problem

A node parsed only the first certificate of `authority.pem`, so nodes with different authorities could not connect, and a change
needed all nodes to stop. The files also have checksums in `node.json`, so they could not be replaced by hand.

## Design

A change of authority takes three rounds: trust both, sign with the new one, trust only that. Starting a round before the previous one
has reached every node splits the cluster. A list of steps in the manual would not prevent that, so each command asks every member
what it presents and trusts, and refuses unless the new credentials and the member's accept each other. The verifier is the
one that the handshake uses.

Replacing three files and their checksums is not atomic. `install` therefore writes one file, which the node applies under its
lock at the next start and deletes last.

Reloading without a restart would save two of the three rolling restarts. It was not built: the last round must close the
connections that the old authority admitted anyway, and rotations are rare.
