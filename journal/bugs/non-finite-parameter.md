# `inf` in a parameter ended `up` with a panic

An independent tester of the clients and connectors saw it with `parameters.limit = inf` for an `Option<f64>`; `deploy` answered "unsupported unit type".
Parameters are held as JSON, in which `inf` and `nan` became null, and null cannot be written back as TOML. `JobSettings::validate` now rejects
a parameter with a null at any depth, and names its key. Test: `job_file_errors_name_the_key`.

A tester of that fix found that `1e39` became infinite in an `f32` parameter. Both infinities and `None` are null in the job's identity, so a deployment between them
kept the former value. A new cluster or deployment now rejects such a number. Test: `parameter_that_overflows_its_type_is_rejected`.
The first version also rejected stored job files, so a further tester could not restore a backup of 0.2.0.
The second skipped the check if the identity was unchanged; `deployment_refuses_an_overflowing_parameter_that_was_unset` shows that.
