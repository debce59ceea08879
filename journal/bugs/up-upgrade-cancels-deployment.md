# `up --upgrade` canceled any deployment

An independent model tester found `leads/up-upgrade-cancels-deployment`. The command could not see which binary a pending deployment needs, so it canceled each
in silence. `GET /v1/deployments` now has `pending_job_builds`. A deployment of the command's own build continues. It cancels, and says so, only one of
another binary, or an upgrade to its own if `--job` may name other settings. Test: `up_with_upgrade_continues_a_deployment_of_its_own_binary`. Cost: one API field.
