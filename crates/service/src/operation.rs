//! The table of operations: who may call each, whether it writes, and where it runs.

use crate::authorization::Access::{self, AnyToken, Cluster, Peer, Public, Session};
use crate::authorization::Scope::{Admin, Read, Write};

#[derive(PartialEq)]
enum Effect {
    Reads,
    Writes,
}

#[derive(PartialEq)]
enum Location {
    /// On the owner of its session, to which another process forwards it.
    Owner,
    /// On the process that receives it.
    Receiver,
}

macro_rules! declare_operations {
    ($($name:ident: $access:expr, $effect:ident, $location:ident;)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Operation {
            $($name),*
        }

        static DECLARATIONS: &[(Access, Effect, Location)] = &[$(($access, Effect::$effect, Location::$location)),*];
    };
}

declare_operations! {
    Transact: Session(Write), Writes, Owner;
    Query: Session(Read), Reads, Owner;
    TransactInteractively: Session(Write), Writes, Owner;
    QueryInteractively: Session(Read), Reads, Owner;
    StartWorkflow: Session(Write), Writes, Owner;
    SignalWorkflow: Session(Write), Writes, Owner;
    DeliverMessages: Peer, Writes, Owner;
    GetWorkflow: Session(Read), Reads, Owner;
    ListWorkflows: Session(Read), Reads, Owner;
    ListWorkflowJournal: Session(Read), Reads, Owner;
    ListWorkflowChildren: Session(Read), Reads, Owner;
    // Each of its nodes needs the access of `GetWorkflow`.
    GetWorkflowTree: Session(Read), Reads, Receiver;
    CancelWorkflow: Session(Write), Writes, Owner;
    ResumeWorkflow: Session(Write), Writes, Owner;
    RetryWorkflow: Session(Write), Writes, Owner;
    RetryWorkflowNow: Session(Write), Writes, Owner;
    ListJournal: Session(Read), Reads, Owner;
    GetSequence: Session(Read), Reads, Receiver;
    CreateSnapshot: Session(Read), Writes, Receiver;
    ListSnapshots: Session(Read), Reads, Receiver;
    QuerySnapshot: Session(Read), Reads, Receiver;
    ReleaseSnapshot: Session(Read), Writes, Receiver;
    ImportDatabase: Session(Write), Writes, Owner;
    ExportDatabase: Session(Read), Reads, Receiver;
    CloneSession: Session(Write), Writes, Receiver;
    // The part of a clone that runs on the owner of its target.
    CopyDatabase: Peer, Writes, Owner;
    // Only a token without a prefix can release the session afterwards.
    RestoreSession: Cluster(Admin), Writes, Owner;
    // They show other sessions, and send messages to them.
    GetHeldWork: Cluster(Read), Reads, Owner;
    ReleaseSessionWorkflows: Cluster(Write), Writes, Owner;
    MigrateSession: Session(Write), Writes, Owner;
    VacuumSession: Session(Admin), Writes, Owner;
    VerifySession: Session(Admin), Writes, Owner;
    CheckpointSession: Session(Admin), Writes, Owner;
    PromoteSession: Session(Admin), Writes, Owner;
    OffloadSession: Session(Admin), Writes, Owner;
    CompactSession: Session(Admin), Writes, Owner;
    CleanUpSession: Session(Admin), Writes, Owner;
    PurgeSession: Session(Admin), Writes, Receiver;
    // It moves every session of the slot.
    MoveSession: Cluster(Admin), Writes, Receiver;
    GetSession: Session(Read), Reads, Owner;
    DeleteSession: Session(Admin), Writes, Owner;
    // Each of their statements needs the access of the operation that runs it.
    ExecuteLibsqlPipeline: Session(Read), Writes, Receiver;
    ExecuteLibsqlV2Pipeline: Session(Read), Writes, Receiver;
    ExecuteLibsqlCursor: Session(Read), Writes, Receiver;
    CheckLibsqlVersion: Session(Read), Reads, Receiver;
    CheckLibsqlV2Version: Session(Read), Reads, Receiver;
    ListSessions: AnyToken, Reads, Receiver;
    SearchWorkflows: AnyToken, Reads, Receiver;
    ListWorkers: AnyToken, Reads, Receiver;
    ListMigrations: AnyToken, Reads, Receiver;
    // It needs the scope `write` for its prefix.
    RegisterMigrations: AnyToken, Writes, Receiver;
    GetSlotMap: AnyToken, Reads, Receiver;
    // Each of its messages needs the access of its own operation.
    OpenStream: AnyToken, Reads, Receiver;
    GetCluster: Cluster(Read), Reads, Receiver;
    GetClusterActivity: Cluster(Read), Reads, Receiver;
    AllocateChangeSequence: Cluster(Admin), Writes, Receiver;
    SetHotBudget: Cluster(Admin), Writes, Receiver;
    SetReplicaCount: Cluster(Admin), Writes, Receiver;
    SetClusterVersion: Cluster(Admin), Writes, Receiver;
    ConfigureBackup: Cluster(Admin), Writes, Receiver;
    ReleaseWorkflows: Cluster(Admin), Writes, Receiver;
    SkipBucketCheck: Cluster(Admin), Writes, Receiver;
    GetStore: Cluster(Admin), Reads, Receiver;
    AddStore: Cluster(Admin), Writes, Receiver;
    DrainStore: Cluster(Admin), Writes, Receiver;
    RemoveStore: Cluster(Admin), Writes, Receiver;
    DrainServer: Cluster(Admin), Writes, Receiver;
    RemoveServer: Cluster(Admin), Writes, Receiver;
    CheckHealth: Public, Reads, Receiver;
    CheckReadiness: Public, Reads, Receiver;
    GetMetrics: Cluster(Read), Reads, Receiver;
    GetOpenapiDocument: AnyToken, Reads, Receiver;
    GetConsole: Public, Reads, Receiver;
    GetConsoleIndex: Public, Reads, Receiver;
    GetConsoleFile: Public, Reads, Receiver;
    GetServerActivity: Peer, Reads, Receiver;
    DescribeProcess: Peer, Reads, Receiver;
    ValidateStart: Peer, Writes, Receiver;
    ArmFaultPoints: Peer, Writes, Receiver;
}

impl Operation {
    pub fn get_access(self) -> Access {
        DECLARATIONS[self as usize].0
    }

    /// Whether its errors state an outcome.
    pub fn is_write(self) -> bool {
        DECLARATIONS[self as usize].1 == Effect::Writes
    }

    pub(crate) fn runs_on_owner(self) -> bool {
        DECLARATIONS[self as usize].2 == Location::Owner
    }
}
