# `inf` in a parameter ended `up` with a panic

An independent tester of the clients and connectors saw it with `parameters.limit = inf` for an `Option<f64>`; `deploy` answered "unsupported unit type".
Parameters are held as JSON, in which `inf` and `nan` became null, and null cannot be written back as TOML. `JobSettings::validate` now rejects
a parameter with a null at any depth, and names its key. Test: `job_file_errors_name_the_key`.
