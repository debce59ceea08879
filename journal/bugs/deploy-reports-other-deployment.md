# `deploy` reported another deployment as its own

**Found by** an independent model tester of deployments. Reproduction: `deploy/deploy-reports-other-deployment`.

**Symptom.** During a deployment to two copies, `deploy --copies 1` exited with 0 and left two copies.

**Cause.** Options that equal the active layout and job were treated as no options, which means following the pending deployment.

**Fix.** Only a command without options follows the latest deployment, and it fails if that one was aborted. With options that describe the active
state, a pending deployment is an error. This covers `--upgrade` with the active binary.

**Test.** `deploy_does_not_report_another_or_an_aborted_deployment_as_success`.
