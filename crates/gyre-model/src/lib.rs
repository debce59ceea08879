//! Events, job settings and result types of the social job.
