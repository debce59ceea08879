//! The memory that readers of large rows take.

use std::io::{Read, Write};
use std::net::TcpStream;

use gyre_testing::{Cluster, MANUAL_SEAL_JOB, TIMEOUT, wait_until};

use crate::{FAULTY_JOB, set_value};

#[test]
fn slow_readers_of_large_rows_stay_within_the_reply_budget() {
    const MEMORY_LIMIT_BYTES: usize = 512 << 20;
    const BUDGET_BYTES: usize = MEMORY_LIMIT_BYTES / 32;
    const ROW_BYTES: usize = 1 << 20;
    let options = format!("--set memory_limit_bytes={MEMORY_LIMIT_BYTES}");
    let cluster = Cluster::start_program_with_options(FAULTY_JOB, 1, MANUAL_SEAL_JOB, &options);
    let (api, address) = (cluster.get_api(0), cluster.ports.get_address(0));
    let epoch = api.send_epoch([set_value(&"x".repeat(ROW_BYTES), 1)]);
    api.wait_for_summary(epoch);
    let request = format!(
        "GET /v1/epochs/{epoch}/results/values?limit=1 HTTP/1.1\r\n\
         Host: {address}\r\nConnection: close\r\n\r\n"
    );
    // On a loaded machine, the node can reset a round's connections before all have a reply.
    let mut round_count = 0;
    wait_until("five rounds with a complete reply", || {
        let streams = Vec::from_iter((0..3 * BUDGET_BYTES / ROW_BYTES).map(|_| {
            let mut stream = TcpStream::connect(&address).unwrap();
            stream.set_read_timeout(Some(TIMEOUT)).unwrap();
            stream.write_all(request.as_bytes()).unwrap();
            stream
        }));
        // Every reply is built before any is read, so the node buffers the complete ones together.
        streams.iter().for_each(|stream| _ = stream.peek(&mut [0]));
        let read_reply = |mut stream: TcpStream| stream.read_to_end(&mut Vec::new()).ok();
        let lengths = streams.into_iter().filter_map(read_reply);
        let buffered_bytes: usize = lengths.filter(|&length| length > ROW_BYTES).sum();
        // The budget applies separately to the reserved and to the unsent bytes.
        assert!(
            buffered_bytes <= 2 * BUDGET_BYTES,
            "the replies exceed the budget: buffered_bytes is {buffered_bytes}"
        );
        round_count += usize::from(buffered_bytes > 0);
        round_count == 5
    });
}
