//! The hosts file.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use gyre_protocol::Zone;

use crate::address::NodeAddress;

/// Parses a hosts file into its addresses and their zones.
///
/// A line has `HOST` or `HOST:PORT`, and optionally `zone=NAME`. `#` starts a comment.
pub fn parse_hosts(text: &str) -> Result<(Vec<NodeAddress>, Vec<Option<Zone>>)> {
    let (mut addresses, mut zones) = (Vec::new(), Vec::<Option<Zone>>::new());
    let mut used_ports = HashSet::new();
    for (line, line_number) in text.lines().zip(1..) {
        let entry = line.split('#').next().unwrap_or_default().trim();
        if entry.is_empty() {
            continue;
        }
        let (address, zone) = parse_entry(entry).with_context(|| format!("line {line_number}"))?;
        ensure!(
            zones
                .first()
                .is_none_or(|first| first.is_some() == zone.is_some()),
            "line {line_number}: give zone=NAME for every host or for none"
        );
        for socket in [address.to_string(), address.peer_address()] {
            ensure!(
                used_ports.insert(socket.clone()),
                "line {line_number}: an earlier node already uses {socket}"
            );
        }
        addresses.push(address);
        zones.push(zone);
    }
    ensure!(
        !addresses.is_empty(),
        "there is no host; write one HOST or HOST:PORT per line"
    );
    Ok((addresses, zones))
}

fn parse_entry(entry: &str) -> Result<(NodeAddress, Option<Zone>)> {
    let Some((address, attribute)) = entry.split_once(char::is_whitespace) else {
        return Ok((entry.parse()?, None));
    };
    let (_, zone) = (attribute.split_once('='))
        .filter(|(key, _)| key.trim().eq_ignore_ascii_case("zone"))
        .with_context(|| {
            format!("expected HOST or HOST:PORT and an optional zone=NAME, got {entry:?}")
        })?;
    Ok((address.parse()?, Some(zone.trim().parse()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_file_accepts_names_addresses_and_comments() {
        let text =
            "# rack 1\r\nAlpha.example\r\n\r\n 10.0.0.2:7500 # second\n::1\n[::1]:9000\n[fd00::2]";
        let addresses: Vec<_> = parse_hosts(text)
            .unwrap()
            .0
            .iter()
            .map(NodeAddress::peer_address)
            .collect();
        assert_eq!(
            addresses,
            [
                "alpha.example:8400",
                "10.0.0.2:8500",
                "[::1]:8400",
                "[::1]:10000",
                "[fd00::2]:8400"
            ]
        );
    }

    #[test]
    fn zones_ignore_case_and_spacing() {
        let (_, zones) = parse_hosts("a zone=rack-1\nb:7500\tZone = Rack-1 # second").unwrap();
        assert_eq!(zones, vec![Some("rack-1".parse().unwrap()); 2]);
    }

    #[test]
    fn hosts_file_errors_name_the_line() {
        let cases = [
            ("a\nb c", "line 2: expected HOST or HOST:PORT"),
            ("http://a", "line 1: expected HOST or HOST:PORT"),
            ("a:65000", "line 1: port must be between 1 and 64535"),
            ("0.0.0.0", "line 1: other nodes cannot connect"),
            ("a\n\na:8400", "line 3: an earlier node already uses a:8400"),
            ("a zone=1\nb", "line 2: give zone=NAME for every host"),
            ("a zone=", "line 1: a zone must have 1 to 63"),
            ("# none", "there is no host"),
        ];
        for (text, expected_message) in cases {
            let message = format!("{:#}", parse_hosts(text).unwrap_err());
            assert!(message.starts_with(expected_message), "{message}");
        }
    }
}
