//! The fence that keeps a process from reporting changes to a location that the cluster has left.

use quirelog_format::PackId;
use serde::{Deserialize, Serialize};

use super::{ArchiveCommand, Command, Edit, NewPack};

/// Orders the control group's replies about the location. A move keeps `map_version` and raises `move_count`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LocationVersion {
    pub map_version: u64,
    pub move_count: u64,
}

/// A command that states that its sender has written or deleted objects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BulkCommand {
    Edit(Edit),
    ForgetGarbage(Vec<PackId>),
    Archive(ArchiveCommand),
}

impl Command {
    /// Wraps the command in `AtLocation` if it depends on the sender's location.
    #[inline]
    pub fn bind_to_location(self, get_version: impl FnOnce() -> Option<LocationVersion>) -> Self {
        let is_bulk_pack = |pack: &NewPack| matches!(pack, NewPack::Reserved { info, .. } if info.tier.has_object());
        let command = match self {
            Self::Edit(edit) if edit.add.iter().any(is_bulk_pack) => BulkCommand::Edit(edit),
            Self::ForgetGarbage(packs) => BulkCommand::ForgetGarbage(packs),
            Self::Archive(
                command @ (ArchiveCommand::Acknowledge { .. }
                | ArchiveCommand::FinishPurge { .. }
                | ArchiveCommand::DetachHold(_)
                | ArchiveCommand::ConfirmImages(_)
                | ArchiveCommand::ForgetLostBackup { .. }),
            ) => BulkCommand::Archive(command),
            command => return command,
        };
        match get_version() {
            Some(version) => Self::AtLocation { version, command: Box::new(command) },
            None => command.into(),
        }
    }
}

impl From<BulkCommand> for Command {
    fn from(command: BulkCommand) -> Self {
        match command {
            BulkCommand::Edit(edit) => Self::Edit(edit),
            BulkCommand::ForgetGarbage(packs) => Self::ForgetGarbage(packs),
            BulkCommand::Archive(command) => Self::Archive(command),
        }
    }
}
