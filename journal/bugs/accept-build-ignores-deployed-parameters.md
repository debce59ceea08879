# `--accept-build` accepted a build with other parameters

An independent model tester of deployments found it. Reproduction: `accept-build-ignores-deployed-parameters`.

After `deploy --job` with a file that omitted a parameter, a build with another default was accepted, and continued on the old state. Its results matched
neither build. For the first binary, only the identity of version 0 was compared.

The build must now have the identity of every version of the active binary that is active, is being deployed or has stored epochs, because it may run any of
them. As for version 0, the format versions of Gyre itself may differ.

Test: `accepted_build_needs_the_parameters_of_each_retained_version` in `gyre/src/node/proposal.rs`.

Cost: a build that changes a default on which only retained epochs depend now needs `--upgrade`.
