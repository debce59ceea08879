//! A model of the TCP transport.
//!
//! It gives the guarantees that services may rely on and no others. Packets are FIFO per
//! connection and priority. A connection loses any suffix of them when it ends, and its two ends
//! learn of that independently, up to several seconds apart.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use gyre_protocol::NodeId;
use gyre_transport::Priority;
use rand::Rng;

use super::MachineIndex;
use super::scheduler::{Event, Scheduler};

const CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
const SYN_INTERVAL: Duration = Duration::from_secs(1);
const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const TIME_PER_BYTE: Duration = Duration::from_nanos(11);

/// What the network hands to the process on a machine.
pub enum Arrival {
    Packet(NodeId, Vec<u8>),
    Connected(NodeId),
    Disconnected(NodeId),
}

/// What a machine does with an incoming connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listener {
    Running(NodeId),
    /// Existing connections stay open, but a handshake does not finish.
    Paused(NodeId),
    /// The kernel refuses connections.
    Closed,
    /// The machine has no power.
    Silent,
}

/// A machine's end of its connections to one node.
type EndpointKey = (MachineIndex, NodeId);
type ConnectionId = u64;
/// The packets on their way to an end, by priority, with their arrival times.
type InboundQueues = [VecDeque<(Duration, Vec<u8>)>; 3];

pub enum NetworkEvent {
    /// An attempt to connect reaches the target, if it can.
    Connect {
        key: EndpointKey,
        id: ConnectionId,
        deadline: Duration,
    },
    /// Packets are due at an end.
    Deliver { key: EndpointKey, id: ConnectionId },
    /// The other end has closed, and its reset arrives if it can.
    Reset { key: EndpointKey, id: ConnectionId },
    /// An end closes if the other end has closed or cannot be reached.
    Timeout { key: EndpointKey, id: ConnectionId },
}

enum Endpoint {
    Connecting {
        id: ConnectionId,
        is_address_known: bool,
        queue: Vec<(Priority, Vec<u8>)>,
    },
    Established {
        id: ConnectionId,
        remote: EndpointKey,
        inbound: InboundQueues,
    },
}

/// All connections between machines.
pub struct Network {
    typical_delay: Duration,
    max_first_contact_delay: Duration,
    /// From when each pair of machines, the smaller first, can connect.
    contact_times: BTreeMap<(MachineIndex, MachineIndex), Duration>,
    listeners: BTreeMap<MachineIndex, Listener>,
    /// The machine at the address of each node that has ever existed.
    locations: BTreeMap<NodeId, MachineIndex>,
    /// The (sender, receiver) pairs between which all traffic is dropped.
    blocked_pairs: BTreeSet<(MachineIndex, MachineIndex)>,
    endpoints: BTreeMap<EndpointKey, Endpoint>,
    last_connection_id: ConnectionId,
    pub arrivals: VecDeque<(MachineIndex, Arrival)>,
}

impl Network {
    pub fn new(typical_delay: Duration, max_first_contact_delay: Duration) -> Self {
        Self {
            typical_delay,
            max_first_contact_delay,
            contact_times: BTreeMap::new(),
            listeners: BTreeMap::new(),
            locations: BTreeMap::new(),
            blocked_pairs: BTreeSet::new(),
            endpoints: BTreeMap::new(),
            last_connection_id: 0,
            arrivals: VecDeque::new(),
        }
    }

    /// Changes the state of `machine`, and ends its connections if its process is gone.
    pub fn set_listener(
        &mut self,
        machine: MachineIndex,
        listener: Listener,
        scheduler: &mut Scheduler,
    ) {
        self.listeners.insert(machine, listener);
        if let Listener::Running(node) | Listener::Paused(node) = listener {
            self.locations.insert(node, machine);
            return;
        }
        let keys = self.endpoints.keys().filter(|key| key.0 == machine);
        for key in keys.copied().collect::<Vec<_>>() {
            self.close_endpoint(key, scheduler);
        }
    }

    /// Drops or passes all traffic from `sender` to `receiver`.
    pub fn set_blocked(
        &mut self,
        sender: MachineIndex,
        receiver: MachineIndex,
        is_blocked: bool,
        scheduler: &mut Scheduler,
    ) {
        match is_blocked {
            true => self.blocked_pairs.insert((sender, receiver)),
            false => self.blocked_pairs.remove(&(sender, receiver)),
        };
        for (&key, endpoint) in &self.endpoints {
            let &Endpoint::Established { id, remote, .. } = endpoint else {
                continue;
            };
            if ![(sender, receiver), (receiver, sender)].contains(&(key.0, remote.0)) {
                continue;
            }
            if is_blocked {
                schedule_timeout(key, id, scheduler);
            } else {
                let backoff = Duration::from_millis(scheduler.random.random_range(0..400));
                scheduler.schedule(backoff, Event::Network(NetworkEvent::Deliver { key, id }));
            }
        }
    }

    /// Ends the connections of `machine` as a transient error would.
    pub fn reset_connections(&mut self, machine: MachineIndex, scheduler: &mut Scheduler) {
        let keys = self.endpoints.keys().filter(|key| key.0 == machine);
        for key in keys.copied().collect::<Vec<_>>() {
            self.disconnect(key, scheduler);
        }
    }

    /// Sends `packet` from the machine `key.0` to the node `key.1`, connecting if necessary.
    pub fn send(
        &mut self,
        key: EndpointKey,
        is_address_known: bool,
        priority: Priority,
        packet: Vec<u8>,
        scheduler: &mut Scheduler,
    ) {
        match self.endpoints.get_mut(&key) {
            Some(Endpoint::Connecting { queue, .. }) => queue.push((priority, packet)),
            Some(&mut Endpoint::Established { id, remote, .. }) => {
                let delay = scheduler.draw_delay(self.typical_delay);
                let Some(inbound) = self.get_inbound(remote, id) else {
                    scheduler.schedule(2 * delay, Event::Network(NetworkEvent::Reset { key, id }));
                    return;
                };
                let queue = &mut inbound[priority as usize];
                let previous_delay = queue
                    .back()
                    .map(|(time, _)| time.saturating_sub(scheduler.now()));
                let delay = delay.max(previous_delay.unwrap_or_default())
                    + TIME_PER_BYTE * packet.len() as u32;
                let event = Event::Network(NetworkEvent::Deliver { key: remote, id });
                queue.push_back((scheduler.schedule(delay, event), packet));
            }
            None => {
                self.last_connection_id += 1;
                let id = self.last_connection_id;
                let queue = vec![(priority, packet)];
                self.endpoints.insert(
                    key,
                    Endpoint::Connecting {
                        id,
                        is_address_known,
                        queue,
                    },
                );
                let delay = scheduler.draw_delay(4 * self.typical_delay);
                let deadline = scheduler.now() + CONNECT_TIMEOUT;
                scheduler.schedule(
                    delay,
                    Event::Network(NetworkEvent::Connect { key, id, deadline }),
                );
            }
        }
    }

    pub fn handle_event(&mut self, event: NetworkEvent, scheduler: &mut Scheduler) {
        match event {
            NetworkEvent::Connect { key, id, deadline } => {
                self.connect(key, id, deadline, scheduler)
            }
            NetworkEvent::Deliver { key, id } => self.deliver_packets(key, id, scheduler.now()),
            NetworkEvent::Reset { key, id } => self.receive_reset(key, id, scheduler),
            NetworkEvent::Timeout { key, id } => self.expire_connection(key, id, scheduler),
        }
    }

    fn is_reachable(&self, first: MachineIndex, second: MachineIndex) -> bool {
        let has_power = |machine| self.listeners[&machine] != Listener::Silent;
        has_power(first)
            && has_power(second)
            && !self.blocked_pairs.contains(&(first, second))
            && !self.blocked_pairs.contains(&(second, first))
    }

    fn get_inbound(
        &mut self,
        key: EndpointKey,
        expected_id: ConnectionId,
    ) -> Option<&mut InboundQueues> {
        match self.endpoints.get_mut(&key)? {
            Endpoint::Established { id, inbound, .. } if *id == expected_id => Some(inbound),
            _ => None,
        }
    }

    fn get_remote(&self, key: EndpointKey, expected_id: ConnectionId) -> Option<EndpointKey> {
        match self.endpoints.get(&key)? {
            Endpoint::Established { id, remote, .. } if *id == expected_id => Some(*remote),
            _ => None,
        }
    }

    fn connect(
        &mut self,
        key: EndpointKey,
        expected_id: ConnectionId,
        deadline: Duration,
        scheduler: &mut Scheduler,
    ) {
        let is_address_known = match self.endpoints.get(&key) {
            Some(&Endpoint::Connecting {
                id,
                is_address_known,
                ..
            }) if id == expected_id => is_address_known,
            _ => return,
        };
        if scheduler.now() >= deadline {
            return self.disconnect(key, scheduler);
        }
        let target = self
            .locations
            .get(&key.1)
            .copied()
            .filter(|_| is_address_known);
        let states = target.map(|target| (self.listeners[&key.0], target, self.listeners[&target]));
        let (delay, deadline) = match states {
            Some((_, target, _)) if !self.is_reachable(key.0, target) => (SYN_INTERVAL, deadline),
            Some((Listener::Running(local), target, Listener::Running(node))) if node == key.1 => {
                let delay = self.get_contact_delay(key.0, target, scheduler);
                if delay.is_zero() {
                    return self.establish(key, (target, local), expected_id, scheduler);
                }
                (delay.min(deadline - scheduler.now()), deadline)
            }
            Some((Listener::Paused(_), ..) | (.., Listener::Paused(_))) => {
                (RECONNECT_DELAY, deadline)
            }
            _ => (RECONNECT_DELAY, Duration::ZERO),
        };
        let event = NetworkEvent::Connect {
            key,
            id: expected_id,
            deadline,
        };
        scheduler.schedule(delay, Event::Network(event));
    }

    /// Returns how much longer two machines need to find a route to each other. One pair in four
    /// needs any time at all, from its first attempt on.
    fn get_contact_delay(
        &mut self,
        first: MachineIndex,
        second: MachineIndex,
        scheduler: &mut Scheduler,
    ) -> Duration {
        let now = scheduler.now();
        let pair = (first.min(second), first.max(second));
        let contact_time = self.contact_times.entry(pair).or_insert_with(|| {
            let fraction = scheduler.random.random_range(-3.0..1.0_f64).max(0.0);
            now + self.max_first_contact_delay.mul_f64(fraction)
        });
        contact_time.saturating_sub(now)
    }

    fn establish(
        &mut self,
        first: EndpointKey,
        second: EndpointKey,
        id: ConnectionId,
        scheduler: &mut Scheduler,
    ) {
        if let Some(Endpoint::Established { .. }) = self.endpoints.get(&second) {
            self.disconnect(second, scheduler);
        }
        let replaced_endpoints = [(first, second), (second, first)].map(|(key, remote)| {
            self.arrivals.push_back((key.0, Arrival::Connected(key.1)));
            let endpoint = Endpoint::Established {
                id,
                remote,
                inbound: Default::default(),
            };
            (key, self.endpoints.insert(key, endpoint))
        });
        for (key, endpoint) in replaced_endpoints {
            if let Some(Endpoint::Connecting { queue, .. }) = endpoint {
                for (priority, packet) in queue {
                    self.send(key, true, priority, packet, scheduler);
                }
            }
        }
    }

    fn deliver_packets(&mut self, key: EndpointKey, id: ConnectionId, now: Duration) {
        if let Some(Endpoint::Established {
            id: actual_id,
            remote,
            inbound,
        }) = self.endpoints.get_mut(&key)
            && *actual_id == id
            && !self.blocked_pairs.contains(&(remote.0, key.0))
        {
            for queue in inbound {
                while let Some((_, packet)) = queue.pop_front_if(|(time, _)| *time <= now) {
                    self.arrivals
                        .push_back((key.0, Arrival::Packet(key.1, packet)));
                }
            }
        }
    }

    fn receive_reset(&mut self, key: EndpointKey, id: ConnectionId, scheduler: &mut Scheduler) {
        if let Some(remote) = self.get_remote(key, id)
            && self.is_reachable(key.0, remote.0)
        {
            self.disconnect(key, scheduler);
        }
    }

    fn expire_connection(&mut self, key: EndpointKey, id: ConnectionId, scheduler: &mut Scheduler) {
        if let Some(remote) = self.get_remote(key, id)
            && (!self.is_reachable(key.0, remote.0) || self.get_remote(remote, id).is_none())
        {
            self.disconnect(key, scheduler);
        }
    }

    fn disconnect(&mut self, key: EndpointKey, scheduler: &mut Scheduler) {
        self.close_endpoint(key, scheduler);
        self.arrivals
            .push_back((key.0, Arrival::Disconnected(key.1)));
    }

    fn close_endpoint(&mut self, key: EndpointKey, scheduler: &mut Scheduler) {
        if let Some(Endpoint::Established { id, remote, .. }) = self.endpoints.remove(&key) {
            if self.is_reachable(key.0, remote.0) {
                let delay = scheduler.draw_delay(self.typical_delay);
                scheduler.schedule(
                    delay,
                    Event::Network(NetworkEvent::Reset { key: remote, id }),
                );
            }
            schedule_timeout(remote, id, scheduler);
        }
    }
}

/// Models the kernel's timeout for unacknowledged data and for keepalive probes.
fn schedule_timeout(key: EndpointKey, id: ConnectionId, scheduler: &mut Scheduler) {
    let timeout = Duration::from_millis(scheduler.random.random_range(3000..7000));
    scheduler.schedule(timeout, Event::Network(NetworkEvent::Timeout { key, id }));
}
