use std::collections::BTreeMap;

use quirelog_protocol::control::{ControlCommand, ControlReply, ServerId};
use quirelog_protocol::crash::{CodeEvent, CodeId, CodeUnit, CrashCommand, CrashState};
use quirelog_state::{ControlMachine, MemoryStorage};

use crate::control_slots::create_server_info;
use crate::fixture::SETTINGS;

fn create_code(id: &str) -> CodeId {
    CodeId { session: Some("acme".to_owned().try_into().unwrap()), unit: CodeUnit::Workflow { id: id.to_owned() } }
}

struct Control {
    machine: ControlMachine,
    server: ServerId,
}

impl Control {
    fn create() -> Self {
        Self { machine: ControlMachine::create(SETTINGS, BTreeMap::new()), server: ServerId(0) }
    }

    /// Adds a process that tracks the workflows `ids`.
    fn start_server(&mut self, ids: &[&str]) -> &mut Self {
        self.server.0 += 1;
        self.apply(ControlCommand::AddServer { server: self.server, info: create_server_info(self.server.0) });
        self.record_events(ids, CodeEvent::Inherited)
    }

    fn record_events(&mut self, ids: &[&str], event: CodeEvent) -> &mut Self {
        let events = ids.iter().map(|id| (create_code(id), event)).collect();
        self.apply(ControlCommand::Crash(CrashCommand::RecordEvents { server: self.server, events }))
    }

    fn report_crash(&mut self, id: Option<&str>) -> &mut Self {
        let (server, code) = (self.server, id.map(create_code));
        self.apply(ControlCommand::Crash(CrashCommand::ReportCrash { server, code, cause: "SIGSEGV".to_owned() }))
    }

    fn remove_server(&mut self) -> &mut Self {
        self.apply(ControlCommand::RemoveServer(self.server))
    }

    fn apply(&mut self, command: ControlCommand) -> &mut Self {
        self.machine.apply(command).unwrap();
        self
    }

    fn describe_states(&self) -> String {
        let ControlReply::CrashStates { states, .. } = self.machine.list_crash_states() else {
            panic!("expected states")
        };
        let describe_state = |(code, state): (CodeId, _)| {
            let CodeUnit::Workflow { id } = code.unit else { panic!("expected a workflow") };
            match state {
                CrashState::Blamed { .. } => format!("{id}=Blamed"),
                state => format!("{id}={state:?}"),
            }
        };
        states.into_iter().map(describe_state).collect::<Vec<_>>().join(" ")
    }
}

#[test]
fn attributed_crash_counts_against_no_other_code() {
    let mut control = Control::create();
    control.start_server(&["other"]).remove_server();
    control.start_server(&["other", "third"]).report_crash(Some("faulty")).remove_server();
    assert_eq!(control.describe_states(), "faulty=Blamed other=Suspected");

    control.start_server(&[]).record_events(&["faulty", "other"], CodeEvent::Finished);
    assert_eq!(control.describe_states(), "faulty=Blamed");
    assert_eq!(control.record_events(&["faulty"], CodeEvent::Cleared).describe_states(), "");
}

#[test]
fn code_is_blamed_only_as_the_sole_explanation_of_a_repeated_loss() {
    let mut control = Control::create();
    assert_eq!(control.start_server(&["a", "b"]).remove_server().describe_states(), "a=Suspected b=Suspected");
    control.start_server(&["a", "b", "c"]).remove_server();
    assert_eq!(control.describe_states(), "a=Isolated b=Isolated c=Suspected");
    control.start_server(&["b", "c"]).remove_server();
    assert_eq!(control.describe_states(), "a=Isolated b=Blamed c=Suspected");
}

#[test]
fn unattributed_crash_counts_against_the_inherited_code() {
    let mut control = Control::create();
    control.start_server(&[]).report_crash(None).remove_server();
    control.start_server(&["faulty", "other"]).record_events(&["other"], CodeEvent::Finished);
    control.record_events(&["new"], CodeEvent::Started);
    assert_eq!(control.report_crash(None).remove_server().describe_states(), "faulty=Blamed");
}

#[test]
fn planned_stops_and_survived_runs_count_against_nothing() {
    let mut control = Control::create();
    for _ in 0..3 {
        control.start_server(&["long"]);
        control.apply(ControlCommand::DrainServer(control.server)).remove_server();
        assert_eq!(control.describe_states(), "");
        control.start_server(&["long"]).remove_server().record_events(&["long"], CodeEvent::Finished);
        assert_eq!(control.describe_states(), "");
    }
}

#[test]
fn evidence_outlasts_a_restart_of_the_control_group() {
    let (mut control, mut storage) = (Control::create(), MemoryStorage::default());
    control.start_server(&["faulty"]).remove_server().start_server(&["faulty"]);
    storage.write_changes(control.machine.flush());
    control.machine = ControlMachine::load(&storage).unwrap().unwrap();
    assert_eq!(control.remove_server().describe_states(), "faulty=Blamed");
}

#[test]
fn claim_waits_for_the_process_that_tracks_the_code_and_its_withdrawal_keeps_the_suspicion() {
    let mut control = Control::create();
    control.start_server(&["faulty"]).apply(ControlCommand::RemoveServer(ServerId(1)));
    let list_servers = |control: &Control| match control.machine.list_tracking_servers(&create_code("faulty")) {
        ControlReply::TrackingServers { servers, .. } => servers,
        reply => panic!("expected TrackingServers, got {reply:?}"),
    };
    for _ in 0..2 {
        control.start_server(&[]).record_events(&["faulty"], CodeEvent::Claimed);
        assert_eq!(list_servers(&control), [ServerId(2)]);
    }
    let states = control.describe_states();
    assert_eq!(control.record_events(&["faulty"], CodeEvent::Withdrawn).describe_states(), states);
    control.server = ServerId(2);
    assert_eq!(control.record_events(&["faulty"], CodeEvent::Withdrawn).describe_states(), states);
    assert!(list_servers(&control).is_empty() && !states.is_empty());
}
