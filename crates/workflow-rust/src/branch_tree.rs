//! The branches of one run, and what each of them awaits.
//!
//! A branch awaits exactly one node: a step, or a combinator that has branches of its own. So a result can advance only one
//! branch, and polls without a result change nothing. A node whose branch has been closed, as the loser of a race, is
//! suspended until another branch polls it. Code that breaks the rule is found as it does so.
//!
//! A branch that begins by resuming such a node continues the closed branch. So the steps of a held future have the same ids
//! however many races it has lost, and whatever its index in the later ones.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use quirelog_faults::{Defect, has_defect};
use quirelog_workflow_protocol::{BranchPath, EntryKind, StepId};
use rustc_hash::FxHashMap;

/// Starts the reason of every pause for concurrency that the engine does not own.
pub const VIOLATION_PREFIX: &str = "unsupported concurrency: ";

const COMBINATOR_ADVICE: &str = "use `join`, `join_all`, `try_join` or `try_join_all` of `quirelog::workflow` for those of \
    `futures` and `tokio`, `map_concurrent` for a stream, and `race` or `race_all` for `select`";
const PEEK_ADVICE: &str = "use `race` of `quirelog::workflow` for `select` or a timeout, and `try_take_signal` for \
    `now_or_never` or `poll!`";

pub type NodeId = u64;
pub type BranchId = u64;
pub type SharedTree = Arc<Mutex<BranchTree>>;

const ROOT_BRANCH: BranchId = 0;

thread_local! {
    static CURRENT_TREE: RefCell<Option<SharedTree>> = const { RefCell::new(None) };
}

/// The tree of the workflow whose code this thread is running. It is `None` in the closure of a step.
pub fn get_current_tree() -> Option<SharedTree> {
    CURRENT_TREE.with_borrow(Clone::clone)
}

pub fn is_current_tree(tree: &SharedTree) -> bool {
    CURRENT_TREE.with_borrow(|current_tree| current_tree.as_ref().is_some_and(|current| Arc::ptr_eq(current, tree)))
}

pub fn run_with_tree<T>(tree: Option<SharedTree>, code: impl FnOnce() -> T) -> T {
    struct RestoreGuard(Option<SharedTree>);
    impl Drop for RestoreGuard {
        fn drop(&mut self) {
            CURRENT_TREE.set(self.0.take());
        }
    }
    let _guard = RestoreGuard(CURRENT_TREE.replace(tree));
    code()
}

#[derive(Default)]
struct Branch {
    path: BranchPath,
    combinator_count: u32,
    occurrence_counts: FxHashMap<(EntryKind, Arc<str>), u32>,
    awaited_node: Option<NodeId>,
    /// Whether it is the root or has awaited a node. A marker is never awaited, so adding one changes no id.
    has_fixed_path: bool,
}

struct Node {
    /// The branch that awaits it.
    owner: Option<BranchId>,
    is_suspended: bool,
    /// The address of the waker of its last poll.
    waker_address: usize,
    /// Whether it has been in `BranchTree::adapted_nodes`.
    is_adapted: bool,
    /// The branch that awaited it and has been closed.
    closed_branch: Option<Branch>,
    content: NodeContent,
}

enum NodeContent {
    Step(StepId),
    Combinator { name: &'static str, parent_path: BranchPath, ordinal: u32, branches: BTreeSet<BranchId> },
}

pub struct BranchTree {
    pub is_version_1: bool,
    last_id: u64,
    branches: FxHashMap<BranchId, Branch>,
    nodes: FxHashMap<NodeId, Node>,
    current_branch: BranchId,
    /// The new nodes inside an adapter with its own waker, each with the waker of its branch. The caller empties it.
    pub adapted_nodes: Vec<(NodeId, Waker)>,
    /// The steps that have been suspended or resumed since the last `take_changed_steps`.
    changed_steps: Vec<NodeId>,
    /// Whether the code has asked to end the run, so that what it does afterwards is no violation.
    has_exit: bool,
    violation: Option<String>,
}

impl BranchTree {
    pub fn create_shared(is_version_1: bool) -> SharedTree {
        Arc::new(Mutex::new(Self {
            is_version_1,
            last_id: ROOT_BRANCH,
            branches: FxHashMap::from_iter([(ROOT_BRANCH, Branch { has_fixed_path: true, ..Branch::default() })]),
            nodes: FxHashMap::default(),
            current_branch: ROOT_BRANCH,
            adapted_nodes: Vec::new(),
            changed_steps: Vec::new(),
            has_exit: false,
            violation: None,
        }))
    }

    fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn get_current_branch(&mut self) -> &mut Branch {
        // It is absent only if the code has caught a panic of a branch.
        self.branches.entry(self.current_branch).or_default()
    }

    fn insert_node(&mut self, content: NodeContent) -> NodeId {
        let id = self.allocate_id();
        self.nodes.insert(
            id,
            Node {
                owner: None,
                is_suspended: false,
                waker_address: 0,
                is_adapted: false,
                closed_branch: None,
                content,
            },
        );
        id
    }

    pub fn create_step(&mut self, kind: EntryKind, name: &str) -> (NodeId, StepId) {
        let (branch, name) = (self.get_current_branch(), Arc::<str>::from(name));
        let occurrence_count = branch.occurrence_counts.entry((kind, name.clone())).or_default();
        let step = StepId { branch: branch.path.clone(), kind, name, occurrence: *occurrence_count };
        *occurrence_count += 1;
        (self.insert_node(NodeContent::Step(step.clone())), step)
    }

    pub fn create_combinator(&mut self, name: &'static str) -> NodeId {
        let branch = self.get_current_branch();
        let (parent_path, ordinal) = (branch.path.clone(), branch.combinator_count);
        branch.combinator_count += 1;
        self.insert_node(NodeContent::Combinator { name, parent_path, ordinal, branches: BTreeSet::new() })
    }

    /// Call it when the current branch polls the node `id`, unless that is a step with a result.
    pub fn await_node(&mut self, id: NodeId, waker: &Waker) {
        let current_branch = self.current_branch;
        let Some(node) = self.nodes.get_mut(&id) else { return };
        let closed_branch = node.closed_branch.take();
        node.waker_address = waker.data().addr();
        match node.owner.replace(current_branch) {
            Some(owner) if owner == current_branch => return,
            Some(owner) => {
                self.branches.entry(owner).and_modify(|branch| branch.awaited_node = None);
                self.report_violation(format!(
                    "two branches await {}, as through `Shared`; await it once before the branches begin",
                    self.describe_node(id)
                ));
            }
            None => {}
        }
        let branch = self.get_current_branch();
        if !std::mem::replace(&mut branch.has_fixed_path, true)
            && let Some(closed_branch) = closed_branch
        {
            *branch = closed_branch;
        }
        if let Some(other_id) = branch.awaited_node.replace(id) {
            self.nodes.entry(other_id).and_modify(|node| node.owner = None);
            self.report_violation(format!(
                "{} began while its branch was awaiting {}; {COMBINATOR_ADVICE}, and `try_take_signal` for `poll!`",
                self.describe_node(id),
                self.describe_node(other_id)
            ));
        }
        self.set_suspended(id, false);
    }

    /// Call it when the node `id` has returned its result, or is dropped without one.
    pub fn remove_node(&mut self, id: NodeId, has_result: bool) {
        let Some(node) = self.nodes.get(&id) else { return };
        if let Some(owner) = node.owner {
            if !has_result && !node.is_suspended {
                self.report_violation(format!(
                    "{} was dropped while its branch was awaiting it; {PEEK_ADVICE}",
                    self.describe_node(id)
                ));
            }
            self.branches.entry(owner).and_modify(|branch| branch.awaited_node = None);
        }
        let Some(Node { content: NodeContent::Combinator { branches, .. }, .. }) = self.nodes.remove(&id) else {
            return;
        };
        for branch in branches {
            if let Some(loser) = self.remove_branch(branch) {
                self.set_suspended(loser, true);
            }
        }
    }

    pub fn open_branch(&mut self, combinator: NodeId, index: usize) -> BranchId {
        let id = self.allocate_id();
        if let Some(Node { content: NodeContent::Combinator { parent_path, ordinal, branches, .. }, .. }) =
            self.nodes.get_mut(&combinator)
        {
            branches.insert(id);
            self.branches.insert(id, Branch { path: parent_path.create_child(*ordinal, index), ..Branch::default() });
        }
        id
    }

    /// Returns the branch that was current.
    pub fn enter_branch(&mut self, id: BranchId) -> BranchId {
        std::mem::replace(&mut self.current_branch, id)
    }

    /// Call it when the future of the current branch has returned `Pending`.
    pub fn check_pending_branch(&mut self) {
        let branch = self.get_current_branch();
        if branch.awaited_node.is_none() {
            let subject =
                if branch.path.is_root() { "the code".into() } else { format!("branch {}", branch.path.as_str()) };
            self.report_violation(format!(
                "{subject} awaits a future that is not a step, such as a channel, a lock, a task or a timer of `tokio`; use \
                 `map_concurrent` to limit concurrency, `Context::sleep` to wait, and `Context::run` for I/O"
            ));
        }
    }

    /// The node that the current branch awaits, unless the run is ending or has journal version 1, whose polls are observable.
    pub fn find_node_to_probe(&mut self) -> Option<NodeId> {
        let is_exempt = self.is_version_1 || self.has_exit || self.violation.is_some();
        self.get_current_branch().awaited_node.filter(|_| !is_exempt)
    }

    /// Call it after a poll of the branch that awaits the node `id`, with `probe` in place of `branch_waker`.
    pub fn check_adapter(&mut self, id: NodeId, probe: &Waker, branch_waker: &Waker) {
        let Some(node) = self.nodes.get_mut(&id) else { return };
        if node.waker_address != probe.data().addr() && !std::mem::replace(&mut node.is_adapted, true) {
            self.adapted_nodes.push((id, branch_waker.clone()));
        }
    }

    /// Call it when the branch that awaits the node `id` also awaits a future that is no node.
    pub fn report_foreign_future(&mut self, id: NodeId) {
        self.report_violation(format!(
            "{} is awaited together with a future that is not a step, such as the timer of `tokio::time::timeout`, a channel or \
             the queue of `buffered`; use `race` of `quirelog::workflow` with `Context::sleep` for a timeout, and \
             `map_concurrent` for a stream",
            self.describe_node(id)
        ));
    }

    /// Call it when the future of the current branch, which belongs to `combinator`, has returned `Ready`.
    pub fn finish_branch(&mut self, combinator: NodeId) {
        let id = self.current_branch;
        if let Some(Node { content: NodeContent::Combinator { branches, .. }, .. }) = self.nodes.get_mut(&combinator) {
            branches.remove(&id);
        }
        if let Some(node) = self.remove_branch(id) {
            let node = self.describe_node(node);
            self.report_violation(format!("a branch ended while it was awaiting {node}; {PEEK_ADVICE}"));
        }
    }

    /// Returns the node that the branch was awaiting.
    fn remove_branch(&mut self, id: BranchId) -> Option<NodeId> {
        let mut branch = self.branches.remove(&id)?;
        let node_id = branch.awaited_node.take()?;
        let node = self.nodes.get_mut(&node_id)?;
        (node.owner, node.closed_branch) = (None, Some(branch));
        Some(node_id)
    }

    fn set_suspended(&mut self, id: NodeId, is_suspended: bool) {
        let mut remaining_ids = Vec::new();
        let mut next_id = Some(id);
        while let Some(id) = next_id.take().or_else(|| remaining_ids.pop()) {
            let Some(node) = self.nodes.get_mut(&id).filter(|node| node.is_suspended != is_suspended) else { continue };
            node.is_suspended = is_suspended;
            match &node.content {
                NodeContent::Step(_) if self.is_version_1 => {}
                NodeContent::Step(step) if has_suspension_defect(step.kind) => {}
                NodeContent::Step(_) => self.changed_steps.push(id),
                NodeContent::Combinator { branches, .. } => {
                    remaining_ids.extend(branches.iter().filter_map(|branch| self.branches.get(branch)?.awaited_node))
                }
            }
        }
    }

    pub fn is_suspended(&self, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.is_suspended)
    }

    /// The steps that may have been suspended or resumed, each with whether it is suspended now.
    pub fn take_changed_steps(&mut self) -> Vec<(NodeId, bool)> {
        self.changed_steps.drain(..).filter_map(|id| Some((id, self.nodes.get(&id)?.is_suspended))).collect()
    }

    pub fn mark_exit(&mut self) {
        self.has_exit = true;
    }

    pub fn report_violation(&mut self, description: String) {
        if !self.has_exit {
            self.violation.get_or_insert_with(|| format!("{VIOLATION_PREFIX}{description}"));
        }
    }

    /// The first one.
    pub fn get_violation(&self) -> Option<&str> {
        self.violation.as_deref()
    }

    fn describe_node(&self, id: NodeId) -> String {
        match self.nodes.get(&id).map(|node| &node.content) {
            Some(NodeContent::Step(step)) => step.to_string(),
            Some(NodeContent::Combinator { name, .. }) => format!("a `{name}`"),
            None => "a step".into(),
        }
    }
}

fn has_suspension_defect(kind: EntryKind) -> bool {
    match kind {
        EntryKind::Signal => has_defect(Defect::HeldStepStaysActive),
        EntryKind::Sleep => has_defect(Defect::HeldTimerStaysActive),
        EntryKind::Run => has_defect(Defect::HeldAttemptStaysActive),
        _ => false,
    }
}
