//! Model-checks the production [`Holder`], [`Witness`] and [`Grantor`]: the map never declares a
//! holder dead while its lease is valid, it has a run or it acts on a claim, and it can if any one [`Rule`] is removed.
//!
//! One holder has the witnesses 1, 2 and 3, and later 2, 3 and 4, or else a group of itself and three
//! or four others. Time advances in steps of half
//! the fencing delay, so a lease lasts through one step and has run out after two.

use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use nearfield_wire::Time;
use stateright::{Checker, Model, Property, UniformChooser};

use super::{FENCING_DELAY, Grantor, Holder, Witness};
use crate::LeaseRequest;
use crate::map::*;
use crate::rules::{REMOVED_RULE, Rule};

const HOLDER: Incarnation = get_incarnation(0);
const WITNESS_COUNT: usize = 4;
/// The index of the witness that may die.
const FAULTY_WITNESS: usize = 0;
const START_TIME: Time = Time::from_millis(100_000);

const fn get_incarnation(index: usize) -> Incarnation {
    Incarnation::new(NodeId(index as u16), 1)
}

const fn get_witness(index: usize) -> Incarnation {
    get_incarnation(index + 1)
}

/// A map whose hash covers only what the model changes.
#[derive(Clone, Debug, PartialEq)]
struct SharedMap(Arc<ClusterMap>);

impl Hash for SharedMap {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (
            self.get_version(),
            self.get_record(HOLDER),
            self.is_dead(get_witness(FAULTY_WITNESS)),
        )
            .hash(hasher);
    }
}

impl Deref for SharedMap {
    type Target = ClusterMap;

    fn deref(&self) -> &ClusterMap {
        &self.0
    }
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct LeaderState {
    grantor: Grantor,
    map: SharedMap,
    /// The outcome of the running quorum confirmation.
    confirmation: Option<bool>,
}

/// The holder's process. It may pause between any two actions, while its kill timer does not.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Process {
    /// The time that its current batch of events has read.
    batch_time: Time,
    holds_claim: bool,
    has_run: bool,
    kill_time: Option<Time>,
    is_killed: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    now: Time,
    process: Process,
    /// The current leader, followed by a deposed one that has not noticed.
    leaders: Vec<LeaderState>,
    holder: Holder,
    holder_map: SharedMap,
    renewal_in_flight: Option<LeaseRequest>,
    witnesses: [(Witness, SharedMap); WITNESS_COUNT],
    faulty_witness_lease: Holder,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AdvanceTime,
    ElectLeader,
    RequestFromLeader(usize),
    BeginConfirmation(usize),
    EndConfirmation(usize),
    DeliverRenewal,
    RequestFromWitness(usize),
    RequestFromItself,
    UpdateWitnessMap(usize),
    ReportRefusal(usize),
    /// Proposes the second witness set, or retires the first once the holder has acknowledged it.
    UpdateWitnessSets,
    UpdateHolderMap,
    RenewFaultyWitness,
    DeclareFaultyWitnessDead,
    EvictHolder,
    DeclareHolderDead,
    AdvanceToStopTime,
    BeginBatch,
    /// Ends a batch in which a claim was granted.
    StartRun,
    /// The worker has replied or, having been killed, has exited.
    EndRun,
    EndBatch,
}

impl State {
    fn new(first_witnesses: Members) -> Self {
        let describe_node = |index| NodeDescriptor {
            name: format!("{index}"),
            zone: String::new(),
            address: String::new(),
            is_witness: false,
        };
        let map = SharedMap(Arc::new(
            ClusterMap::new_running((0..=WITNESS_COUNT).map(describe_node).collect(), 2).unwrap(),
        ));
        let mut state = Self {
            now: START_TIME,
            process: Process::default(),
            leaders: vec![LeaderState {
                grantor: Grantor::new(START_TIME - FENCING_DELAY),
                map: map.clone(),
                confirmation: None,
            }],
            holder: Holder::default(),
            holder_map: map.clone(),
            renewal_in_flight: None,
            witnesses: std::array::from_fn(|_| (Witness::default(), map.clone())),
            faulty_witness_lease: Holder::default(),
        };
        state.commit_witnesses(first_witnesses).unwrap();
        state.holder_map = state.leaders[0].map.clone();
        state
    }

    fn commit_edit(&mut self, edit: impl FnOnce(&mut Draft)) -> Option<()> {
        let map = &mut self.leaders[0].map.0;
        let mut draft = Draft::new(map);
        edit(&mut draft);
        let delta = draft.into_delta(Default::default())?;
        Arc::make_mut(map).apply_delta(&delta).ok()
    }

    fn commit_witnesses(&mut self, members: Members) -> Option<()> {
        let LeaderState { grantor, map, .. } = &self.leaders[0];
        let sets =
            grantor.compute_witness_sets(map.get_record(HOLDER)?, members, map.get_version() + 1);
        self.commit_edit(|draft| draft.edit_record(HOLDER).unwrap().witness_sets = sets)
    }

    fn deliver_witness_renewal(
        &mut self,
        request: LeaseRequest,
        witness: Incarnation,
    ) -> Option<()> {
        let newest_set = self.holder_map.get_record(HOLDER)?.witness_sets.last()?;
        (self.holder).handle_witness_renewal(self.now, request, witness, &newest_set.members);
        Some(())
    }

    /// Returns `None` if `action` is not enabled.
    fn apply_action(mut self, action: Action) -> Option<Self> {
        let now = self.now;
        let map = self.leaders[0].map.clone();
        let request = LeaseRequest {
            holder: HOLDER,
            sent_at_nanos: now.as_nanos(),
        };
        match action {
            Action::AdvanceTime => self.now += FENCING_DELAY / 2,
            Action::ElectLeader if self.leaders.len() == 1 => {
                self.leaders.insert(
                    0,
                    LeaderState {
                        grantor: Grantor::new(now),
                        map,
                        confirmation: None,
                    },
                );
            }
            Action::RequestFromLeader(index) => {
                let leader = self.leaders.get_mut(index)?;
                leader.grantor.handle_request(
                    now,
                    request,
                    self.holder_map.get_version(),
                    &leader.map,
                );
            }
            Action::BeginConfirmation(index) => {
                let leader = self.leaders.get_mut(index)?;
                leader.grantor.begin_confirmation();
                leader.confirmation = Some(index == 0);
            }
            Action::EndConfirmation(index) => {
                let leader = self.leaders.get_mut(index)?;
                self.renewal_in_flight = leader
                    .grantor
                    .end_confirmation(leader.confirmation.take()?, &leader.map)
                    .pop();
            }
            Action::DeliverRenewal => self
                .holder
                .handle_controller_renewal(now, self.renewal_in_flight.take()?),
            Action::RequestFromWitness(index) => {
                let mut own_lease = self.faulty_witness_lease.clone();
                if index != FAULTY_WITNESS {
                    own_lease.handle_controller_renewal(now, request);
                }
                let (witness, witness_map) = &mut self.witnesses[index];
                witness
                    .try_renew(now, HOLDER, witness_map, &own_lease)
                    .then_some(())?;
                self.deliver_witness_renewal(request, get_witness(index))?;
            }
            Action::RequestFromItself => {
                Witness::default()
                    .try_renew(now, HOLDER, &self.holder_map, &self.holder)
                    .then_some(())?;
                self.deliver_witness_renewal(request, HOLDER)?;
            }
            Action::UpdateWitnessMap(index)
                if !map.is_live(HOLDER) && self.witnesses[index].1.is_live(HOLDER) =>
            {
                self.witnesses[index].1 = map;
            }
            Action::ReportRefusal(index) => {
                let (witness, witness_map) = &self.witnesses[index];
                let holder = witness
                    .list_refusals(now, get_witness(index), witness_map)
                    .pop()?;
                self.leaders[0]
                    .grantor
                    .handle_refusal(holder, get_witness(index), &map);
            }
            Action::UpdateWitnessSets if map.is_live(HOLDER) => {
                self.commit_witnesses((1..4).map(get_witness).collect())?
            }
            Action::UpdateHolderMap if map.is_live(HOLDER) => self.holder_map = map,
            Action::RenewFaultyWitness if map.is_live(get_witness(FAULTY_WITNESS)) => {
                self.faulty_witness_lease
                    .handle_controller_renewal(now, request);
            }
            // By induction, the invariant holds for a witness that died earlier.
            Action::DeclareFaultyWitnessDead if !self.faulty_witness_lease.is_valid(now) => {
                self.commit_edit(|draft| draft.declare_dead(get_witness(FAULTY_WITNESS)))?;
                self.leaders[0]
                    .grantor
                    .handle_death(now, get_witness(FAULTY_WITNESS));
            }
            Action::EvictHolder => {
                self.commit_edit(|draft| draft.advance_liveness(HOLDER, Liveness::Evicting))?
            }
            Action::DeclareHolderDead
                if self.leaders[0]
                    .grantor
                    .is_fenced(now, map.get_record(HOLDER)?, &map) =>
            {
                self.commit_edit(|draft| draft.declare_dead(HOLDER))?;
            }
            Action::AdvanceToStopTime => self.now = now.max(self.holder.get_stop_time()),
            Action::BeginBatch => self.process.batch_time = now,
            Action::StartRun if self.process.batch_time < self.holder.get_claim_deadline() => {
                (self.process.holds_claim, self.process.has_run) = (true, true);
                self.update_kill_timer();
            }
            Action::EndRun => self.process.has_run = false,
            Action::EndBatch => self.update_kill_timer(),
            _ => return None,
        }
        let process = &mut self.process;
        process.is_killed |= process.kill_time.is_some_and(|time| time <= self.now);
        Some(self)
    }

    fn update_kill_timer(&mut self) {
        let process = &mut self.process;
        process.kill_time =
            (self.holder).get_kill_time(process.batch_time, process.holds_claim, process.has_run);
    }

    /// Returns whether the holder has a run, or would send a message for its claim if it resumed.
    fn is_holder_active(&self) -> bool {
        let process = &self.process;
        let may_send = process.holds_claim && process.batch_time < self.holder.get_stop_time();
        !process.is_killed && (process.has_run || may_send)
    }
}

/// The actions to interleave. All of them together have too many states to enumerate.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Scenario {
    LeaderChange,
    WitnessDeath,
    WitnessChange,
    /// The holder is one of this many witnesses, which are the first of the four and itself.
    Group(usize),
    /// The holder claims and runs, while only the leader renews its lease.
    Runs,
    Combined,
}

impl Scenario {
    fn list_actions(self) -> Vec<Action> {
        use Action::*;
        let includes = |scenario| self == scenario || self == Self::Combined;
        let list_witness_actions = |index| {
            [
                RequestFromWitness(index),
                UpdateWitnessMap(index),
                ReportRefusal(index),
            ]
        };
        let mut actions = vec![AdvanceTime, EvictHolder, DeclareHolderDead];
        if includes(Self::LeaderChange) {
            actions.extend([ElectLeader, DeliverRenewal]);
            actions.extend((0..2).flat_map(|index| {
                [
                    RequestFromLeader(index),
                    BeginConfirmation(index),
                    EndConfirmation(index),
                ]
            }));
        }
        if includes(Self::WitnessDeath) {
            actions.extend([ElectLeader, RenewFaultyWitness, DeclareFaultyWitnessDead]);
            actions.extend((0..3).flat_map(list_witness_actions));
        }
        if includes(Self::WitnessChange) {
            actions.extend([UpdateWitnessSets, UpdateHolderMap, RequestFromLeader(0)]);
            actions.extend((0..4).flat_map(list_witness_actions));
        }
        if includes(Self::Runs) {
            actions.extend([AdvanceToStopTime, BeginBatch, StartRun, EndRun, EndBatch]);
        }
        if self == Self::Runs {
            actions.extend([
                RequestFromLeader(0),
                BeginConfirmation(0),
                EndConfirmation(0),
                DeliverRenewal,
            ]);
        }
        if let Self::Group(size) = self {
            actions.extend([RequestFromItself, DeclareFaultyWitnessDead]);
            actions.extend((0..size - 1).flat_map(list_witness_actions));
        }
        actions
    }
}

struct LeaseModel {
    scenario: Scenario,
    step_count: u32,
    removed_rule: Option<Rule>,
}

const INVARIANT: &str = "a dead holder has no lease, no run and no active claim";

impl Model for LeaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::new(match self.scenario {
            Scenario::LeaderChange | Scenario::Runs => Members::new(),
            Scenario::Group(size) => (0..size).map(get_incarnation).collect(),
            _ => (0..3).map(get_witness).collect(),
        });
        if let Scenario::Group(_) = self.scenario {
            // The previous leader has renewed both leases.
            let request = LeaseRequest {
                holder: HOLDER,
                sent_at_nanos: START_TIME.as_nanos(),
            };
            state.leaders[0].grantor = Grantor::new(START_TIME);
            for lease in [&mut state.holder, &mut state.faulty_witness_lease] {
                lease.handle_controller_renewal(START_TIME, request);
            }
        }
        if self.scenario == Scenario::WitnessChange {
            // No witness dies in this scenario.
            let request = LeaseRequest {
                holder: get_witness(FAULTY_WITNESS),
                sent_at_nanos: u64::MAX,
            };
            state
                .faulty_witness_lease
                .handle_controller_renewal(Time::MAX, request);
        }
        vec![state]
    }

    fn actions(&self, _state: &State, actions: &mut Vec<Action>) {
        actions.extend(self.scenario.list_actions());
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        REMOVED_RULE.set(self.removed_rule);
        state.clone().apply_action(action)
    }

    fn within_boundary(&self, state: &State) -> bool {
        state.now <= START_TIME + FENCING_DELAY / 2 * self.step_count
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![Property::always(INVARIANT, |_, state: &State| {
            !(state.leaders[0].map.is_dead(HOLDER)
                && (state.holder.is_valid(state.now) || state.is_holder_active()))
        })];
        if self.removed_rule.is_none() {
            properties.push(Property::sometimes(
                "a former lease holder is declared dead",
                |_, state: &State| {
                    state.leaders[0].map.is_dead(HOLDER) && state.holder.get_expiry().is_some()
                },
            ));
        }
        if self.removed_rule.is_none() && self.scenario == Scenario::Runs {
            properties.push(Property::sometimes(
                "a process with a claim outlives its lease",
                |_, state: &State| {
                    let process = &state.process;
                    state.leaders[0].map.is_dead(HOLDER)
                        && process.holds_claim
                        && !process.is_killed
                },
            ));
        }
        properties
    }
}

fn check_exhaustively(scenario: Scenario, step_count: u32) {
    let checker = LeaseModel {
        scenario,
        step_count,
        removed_rule: None,
    }
    .checker()
    .threads(2)
    .spawn_bfs()
    .join();
    checker.assert_properties();
    println!(
        "{scenario:?}, {step_count} time steps: {} states",
        checker.unique_state_count()
    );
}

#[test]
fn lease_is_safe_across_a_leader_change() {
    check_exhaustively(Scenario::LeaderChange, 2);
}

#[test]
fn lease_is_safe_across_a_witness_death() {
    check_exhaustively(Scenario::WitnessDeath, 2);
}

#[test]
fn lease_is_safe_across_a_witness_change() {
    check_exhaustively(Scenario::WitnessChange, 2);
}

#[test]
fn no_run_or_claim_outlasts_the_lease_of_a_process_that_may_pause() {
    check_exhaustively(Scenario::Runs, 3);
}

#[test]
fn lease_is_safe_in_a_group_of_even_or_odd_size() {
    for size in [2, 3, 4, 5] {
        check_exhaustively(Scenario::Group(size), 3);
    }
}

#[test]
#[ignore = "takes minutes"]
fn lease_is_safe_over_a_longer_time() {
    for scenario in [
        Scenario::LeaderChange,
        Scenario::WitnessDeath,
        Scenario::WitnessChange,
    ] {
        check_exhaustively(scenario, 3);
    }
}

#[test]
fn lease_is_safe_in_random_runs_of_every_action() {
    let model = LeaseModel {
        scenario: Scenario::Combined,
        step_count: 12,
        removed_rule: None,
    };
    model
        .checker()
        .target_state_count(300_000)
        .spawn_simulation(1, UniformChooser)
        .join()
        .assert_no_discovery(INVARIANT);
}

#[test]
fn removing_any_rule_breaks_the_lease() {
    for (rule, scenario) in [
        (Rule::ConfirmQuorum, Scenario::LeaderChange),
        (Rule::RestartTimers, Scenario::LeaderChange),
        (Rule::CountFromSendTime, Scenario::LeaderChange),
        (Rule::RefuseEvicting, Scenario::WitnessDeath),
        (Rule::WitnessNeedsLease, Scenario::WitnessDeath),
        (Rule::DelayRefusal, Scenario::WitnessDeath),
        (Rule::DelayDeadWitness, Scenario::WitnessDeath),
        (Rule::AskAcknowledgedWitnesses, Scenario::WitnessChange),
        (Rule::AskLaterWitnesses, Scenario::WitnessChange),
        (Rule::IgnoreFormerWitnesses, Scenario::WitnessChange),
        (Rule::RenewByMajority, Scenario::Group(4)),
        (Rule::KillUntilRunsEnd, Scenario::Runs),
        (Rule::KillUntilClaimsStop, Scenario::Runs),
    ] {
        let checker = LeaseModel {
            scenario,
            step_count: if scenario == Scenario::Runs { 3 } else { 2 },
            removed_rule: Some(rule),
        }
        .checker()
        .spawn_bfs()
        .join();
        let counterexample = checker
            .discovery(INVARIANT)
            .unwrap_or_else(|| panic!("the lease is safe without {rule:?}"));
        println!("without {rule:?}: {:?}", counterexample.into_actions());
    }
}
