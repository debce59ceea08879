//! A SeaweedFS server, whose `weed` binary `GYRE_TEST_WEED` names.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpStream;
use std::path::PathBuf;

use reqwest::Method;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::*;

pub const ACCESS_KEY_ID: &str = "test-key-id-5f3a";
const SECRET_ACCESS_KEY: &str = "test-secret-91c7";

pub struct ObjectStore {
    pub server: Process,
    program: PathBuf,
    arguments: String,
    ports: PortRange,
    directory: TempDir,
}

impl ObjectStore {
    /// Starts a server with the bucket `logs`.
    pub fn start() -> Option<Self> {
        let program = find_test_program("GYRE_TEST_WEED")?;
        let (directory, ports) = (tempfile::tempdir().unwrap(), PortRange::reserve());
        let credentials = [json!({"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY})];
        let identity = json!({"name": "test", "credentials": credentials, "actions": ["Admin"]});
        let config = json!({"identities": [identity]}).to_string();
        fs::write(directory.path().join("s3.json"), config).unwrap();
        let services = (ports.first_port..).zip(["s3", "filer", "master", "volume"]);
        let port_options = services
            .map(|(port, name)| format!(" -{name}.port {port} -{name}.port.grpc {}", port + 1000));
        let arguments = format!(
            "-logtostderr server -ip 127.0.0.1 -dir . -master.peers none -master.volumeSizeLimitMB 64 \
             -volume.minFreeSpace 0 -filer.localSocket filer.sock -s3 -s3.config s3.json \
             -s3.localSocket s3.sock -s3.port.iceberg 0 {}",
            port_options.collect::<String>()
        );
        let store = Self {
            server: Process::spawn_program(&program, directory.path(), &arguments),
            ports,
            directory,
            program,
            arguments,
        };
        store.wait_until_listening();
        assert_eq!(store.get_filer().post("/buckets/logs/", "").status, 201);
        Some(store)
    }

    /// Starts the server again, after it has exited.
    pub fn restart(&mut self) {
        self.server = Process::spawn_program(&self.program, self.directory.path(), &self.arguments);
        self.wait_until_listening();
    }

    fn wait_until_listening(&self) {
        wait_until("the S3 port", || {
            TcpStream::connect(self.ports.get_address(0)).is_ok()
        });
    }

    fn get_filer(&self) -> Api {
        Api::new(format!("http://{}", self.ports.get_address(1)), None)
    }

    /// Returns the length of all objects, as the server reports it.
    pub fn count_bytes(&self) -> u64 {
        self.list_objects().values().sum()
    }

    /// Returns the path and the length of each object that holds input.
    pub fn list_objects(&self) -> BTreeMap<String, u64> {
        let mut objects = self.list_files("/buckets/logs/prefix");
        objects.retain(|path, _| path.contains("/partition-"));
        objects
    }

    pub fn move_object(&self, path: &str, new_path: &str) {
        let reply = self
            .get_filer()
            .post(&format!("{new_path}?mv.from={path}"), "");
        assert_eq!(reply.status, 204);
    }

    pub fn list_files(&self, path: &str) -> BTreeMap<String, u64> {
        let request = self
            .get_filer()
            .create_request(Method::GET, &format!("{path}/?limit=10000"));
        let reply = Reply::receive(request.header("Accept", "application/json"));
        if reply.status == 404 {
            return BTreeMap::new();
        }
        let list_entry = |entry: &Value| {
            let path = entry["FullPath"].as_str().unwrap();
            match entry["FileSize"].as_u64().unwrap() {
                0 => self.list_files(path),
                length => [(path.to_owned(), length)].into(),
            }
        };
        let listing = reply.expect_json();
        listing["Entries"]
            .as_array()
            .into_iter()
            .flatten()
            .flat_map(list_entry)
            .collect()
    }

    /// Returns the options of `gyre up` that archive to this store.
    pub fn format_options(&self) -> String {
        format!(
            "--set archive_url=s3://logs/prefix --set archive_object_bytes=300000 \
             --set checkpoint_interval=1ms {}",
            self.format_variables()
        )
    }

    /// Returns the environment variables that lead `s3://logs` to this store.
    pub fn format_variables(&self) -> String {
        format!(
            "AWS_ENDPOINT_URL=http://{} AWS_ALLOW_HTTP=true \
             AWS_ACCESS_KEY_ID={ACCESS_KEY_ID} AWS_SECRET_ACCESS_KEY={SECRET_ACCESS_KEY}",
            self.ports.get_address(0)
        )
    }
}
