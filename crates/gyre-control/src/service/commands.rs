//! Runs each administrative command at most once, and only while its client waits.
//!
//! Requests are repeated on their way to the leader, and a paused node delivers its copies at any
//! later time. So a command takes two requests, each of which is safe to repeat:
//!
//! 1. The leader confirms its view with a quorum, stores the command, and returns a ticket.
//! 2. The client redeems the one ticket that it receives. The leader then runs the command, and
//!    keeps the outcome for the copies of that request.
//!
//! A delayed copy of the first request yields a ticket that nobody redeems. A ticket is void once
//! the leadership ends, and expires before the second request can time out.

mod history;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gyre_protocol::control::{AdminCommand, CommandFence, CommandTicket, ControlError};
use gyre_protocol::{Instant, NodeId};

use self::history::CommandHistory;

/// The node that a command concerned, or why it was refused.
type CommandOutcome = Result<Option<NodeId>, ControlError>;

struct TicketState {
    expires_at: Instant,
    command: AdminCommand,
    is_redeemed: bool,
    fence: Option<CommandFence>,
    outcome: Option<CommandOutcome>,
}

/// The commands of one period of leadership, by the numbers of their tickets.
pub(super) struct CommandTable {
    term: u64,
    tickets: BTreeMap<u64, TicketState>,
    /// The commands whose tickets are redeemed, and that have yet to run.
    queue: VecDeque<u64>,
    /// The command whose view is being committed, and the node that it concerns.
    proposal: Option<(u64, Option<NodeId>)>,
    history: CommandHistory,
}

impl CommandTable {
    pub fn new(term: u64) -> Self {
        Self {
            term,
            tickets: BTreeMap::new(),
            queue: VecDeque::new(),
            proposal: None,
            history: CommandHistory::new(term),
        }
    }

    pub fn get_fence(&self) -> CommandFence {
        self.history.fence()
    }

    /// Stores `command` for `lifetime`. No other ticket of this process may have `number`.
    pub fn issue_ticket(
        &mut self,
        now: Instant,
        number: u64,
        command: AdminCommand,
        lifetime: Duration,
    ) -> CommandTicket {
        self.tickets.retain(|_, state| now < state.expires_at);
        let state = TicketState {
            expires_at: now + lifetime,
            command,
            is_redeemed: false,
            fence: None,
            outcome: None,
        };
        self.tickets.insert(number, state);
        CommandTicket {
            term: self.term,
            number,
            lifetime,
            fence: None,
        }
    }

    /// Queues the command of `ticket` at the first call. Returns its outcome once there is one.
    pub fn redeem_ticket(&mut self, ticket: CommandTicket) -> Option<CommandOutcome> {
        // This node has been deposed, and the ticket's issuer may still run the command.
        if ticket.term > self.term {
            return None;
        }
        let state = self.tickets.get_mut(&ticket.number);
        let Some(state) = state.filter(|_| ticket.term == self.term) else {
            return Some(Err(ControlError::Unavailable(format!(
                "the leader of term {} has not reported the command's outcome; retry",
                ticket.term
            ))));
        };
        if !std::mem::replace(&mut state.is_redeemed, true) {
            state.fence = ticket.fence;
            self.queue.push_back(ticket.number);
        }
        state.outcome.clone()
    }

    pub fn has_queued_command(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Removes the oldest queued command whose ticket and fence are valid, and returns it with its number.
    pub fn pop_command(&mut self, now: Instant) -> Option<(u64, AdminCommand)> {
        std::iter::from_fn(|| self.queue.pop_front()).find_map(|number| {
            let state = self.tickets.get_mut(&number)?;
            if now >= state.expires_at || state.outcome.is_some() {
                return None;
            }
            if (state.fence).is_some_and(|fence| !self.history.is_current(fence, &state.command)) {
                state.outcome = Some(Err(ControlError::StaleFence));
                return None;
            }
            self.history.record_command(&state.command);
            Some((number, state.command.clone()))
        })
    }

    /// Records the `outcome` of command `number`. Equal commands that have not run share it, because
    /// they may be attempts that the same client has abandoned on other nodes.
    pub fn record_outcome(&mut self, number: u64, outcome: CommandOutcome) {
        let Some(mut state) = self.tickets.remove(&number) else {
            return;
        };
        for other in (self.tickets.values_mut()).filter(|it| it.command == state.command) {
            other.outcome.get_or_insert_with(|| outcome.clone());
        }
        state.outcome = Some(outcome);
        self.tickets.insert(number, state);
    }

    /// Records that the view being proposed is that of command `number`, which concerns `node`.
    pub fn record_proposal(&mut self, number: u64, node: Option<NodeId>) {
        self.proposal = Some((number, node));
    }

    /// Records that the last view that this leader has proposed is committed.
    pub fn record_commit(&mut self) {
        if let Some((number, node)) = self.proposal.take() {
            self.record_outcome(number, Ok(node));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIFETIME: Duration = Duration::from_secs(4);

    #[test]
    fn command_runs_only_within_the_lifetime_of_its_ticket() {
        for (delay, is_valid) in [(LIFETIME / 2, true), (LIFETIME, false)] {
            let mut table = CommandTable::new(1);
            let ticket = table.issue_ticket(Instant::ZERO, 7, AdminCommand::Pin(0), LIFETIME);
            assert_eq!(table.redeem_ticket(ticket), None);
            assert_eq!(table.pop_command(Instant::ZERO + delay).is_some(), is_valid);
        }
    }

    #[test]
    fn abandoned_attempt_does_not_run_after_its_retry() {
        let (mut table, now) = (CommandTable::new(1), Instant::ZERO);
        let [attempt, retry] =
            [1, 2].map(|number| table.issue_ticket(now, number, AdminCommand::Unpin(0), LIFETIME));
        let other = table.issue_ticket(now, 3, AdminCommand::Pin(0), LIFETIME);
        assert_eq!(table.redeem_ticket(retry), None);
        let (number, _) = table.pop_command(now).unwrap();
        table.record_outcome(number, Ok(None));

        assert_eq!(table.redeem_ticket(other), None);
        assert_eq!(table.redeem_ticket(attempt), Some(Ok(None)));
        assert_eq!(table.pop_command(now), Some((3, AdminCommand::Pin(0))));
        assert_eq!(table.pop_command(now), None);
    }

    #[test]
    fn only_a_later_leader_fails_the_ticket_of_another() {
        let ticket =
            CommandTable::new(2).issue_ticket(Instant::ZERO, 7, AdminCommand::Pin(0), LIFETIME);
        for (term, expected_is_error) in [(1, None), (3, Some(true))] {
            let mut table = CommandTable::new(term);
            table.issue_ticket(Instant::ZERO, 7, AdminCommand::Unpin(0), LIFETIME);
            let outcome = table.redeem_ticket(ticket);
            assert_eq!(outcome.map(|it| it.is_err()), expected_is_error);
            assert!(!table.has_queued_command());
        }
    }
}
