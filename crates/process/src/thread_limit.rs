//! How many threads the process may have.

use std::fs::read_to_string;
use std::path::Path;

use rustix::process::{Resource, geteuid, getrlimit};

/// The lowest of `RLIMIT_NPROC` and the `pids.max` of the process's control groups. Other processes may share each.
pub fn read_thread_limit() -> Option<u64> {
    let user_limit = getrlimit(Resource::Nproc).current.filter(|_| !geteuid().is_root());
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    read_group_limit(Path::new("/sys/fs/cgroup"), &groups).into_iter().chain(user_limit).min()
}

/// `groups` has a line `id:controllers:path` for each hierarchy. That of cgroup v2 names no controller.
fn read_group_limit(mount_path: &Path, groups: &str) -> Option<u64> {
    let hierarchies = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
    let directories =
        hierarchies.filter(|(controllers, _)| matches!(*controllers, "" | "pids")).flat_map(|(controllers, path)| {
            Path::new(path).ancestors().map(move |path| mount_path.join(controllers).join(path))
        });
    directories.filter_map(|directory| read_to_string(directory.join("pids.max")).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_limit_of_a_group_and_its_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        for (path, limit) in [("pod", "300\n"), ("pod/container", "max\n"), ("other", "5\n"), ("pids", "200\n")] {
            std::fs::create_dir(root.path().join(path)).unwrap();
            std::fs::write(root.path().join(path).join("pids.max"), limit).unwrap();
        }
        assert_eq!(read_group_limit(root.path(), "0::/pod/container\n"), Some(300));
        assert_eq!(read_group_limit(root.path(), "3:cpu:/other\n2:pids:/absent\n"), Some(200));
        assert_eq!(read_group_limit(root.path(), "0::/\n"), None);
    }
}
