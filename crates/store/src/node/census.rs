//! Decides whether the answers of a group's members hold a copy of everything that any quorum has stored.
//!
//! `verification` asks that of the voters' logs, and `coverage` of the ensemble's commit buffers. A disk without a witness may be
//! a restored copy, so no quorum rests on a single such disk while another of its members could still answer.

use quirelog_faults::{Defect, has_defect};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum MemberStatus {
    /// Has not answered yet.
    Pending,
    /// Has not answered, and has been silent for `NodeConfig::absence_ticks`.
    Absent,
    /// Has lost nothing that it acknowledged.
    Intact,
    /// As after a reboot: the disk may be an old copy, but nothing shows that.
    Unproven,
    /// There is evidence of a loss.
    Lost,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Census {
    quorum_size: usize,
    pending_count: usize,
    absent_count: usize,
    unproven_count: usize,
    lost_count: usize,
}

impl Census {
    pub fn new(quorum_size: usize, statuses: impl IntoIterator<Item = MemberStatus>) -> Self {
        let mut census = Self { quorum_size, ..Self::default() };
        for status in statuses {
            match status {
                MemberStatus::Pending => census.pending_count += 1,
                MemberStatus::Absent => census.absent_count += 1,
                MemberStatus::Intact => {}
                MemberStatus::Unproven => census.unproven_count += 1,
                MemberStatus::Lost => census.lost_count += 1,
            }
        }
        census
    }

    pub fn has_intact_member_in_each_quorum(self) -> bool {
        self.pending_count + self.absent_count + self.unproven_count + self.lost_count < self.quorum_size
    }

    pub fn has_lost_quorum(self) -> bool {
        self.lost_count >= self.quorum_size
    }

    /// Every quorum must have an intact member, or two unproven ones, or none that has yet to answer. Two of three members
    /// never suffice without a witness, and four of five do.
    pub fn covers_each_quorum(self) -> bool {
        let min_unproven_count = if has_defect(Defect::TrustRebootedDisk) { 1 } else { 2 };
        let has_enough_answers =
            self.absent_count == 0 || self.absent_count + self.lost_count + min_unproven_count <= self.quorum_size;
        self.has_intact_member_in_each_quorum()
            || (self.pending_count == 0 && has_enough_answers && !self.has_lost_quorum())
    }
}

/// As `Census::covers_each_quorum`, for the majorities of the voters. A candidate that has yet to apply the last change counts
/// the previous voters. If there is an even number now, their majorities are no majorities of these, so all must answer.
pub fn covers_each_majority(statuses: &[MemberStatus]) -> bool {
    let have_all_answered =
        statuses.iter().all(|status| !matches!(status, MemberStatus::Pending | MemberStatus::Absent));
    (have_all_answered || statuses.len() % 2 == 1)
        && Census::new(compute_majority(statuses.len()), statuses.iter().copied()).covers_each_quorum()
}

pub fn compute_majority(member_count: usize) -> usize {
    member_count / 2 + 1
}
