# A retried deployment was rejected after its takeover

An independent model tester of deployments found `deploy/deployment-retry-rejected`: the same `PUT` got 400 once its job was active, because the node derived the
request from the active job. The node now compares the body with the stored request first, and reads omitted fields from the job that preceded it. A retry
is not validated again, but still passes the leader and its fence. Test: `retry_of_a_job_change_succeeds_after_its_takeover`. No cost.
