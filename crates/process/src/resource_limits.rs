//! How many threads and how much memory the process may have.

use std::fs::read_to_string;
use std::path::Path;

use rustix::process::{Resource, geteuid, getrlimit};

/// The first two are of cgroup v2, and the last is of v1.
const MEMORY_LIMIT_FILES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

/// The lowest of `RLIMIT_NPROC` and the `pids.max` of the process's control groups. Other processes may share each.
pub fn read_thread_limit() -> Option<u64> {
    let user_limit = getrlimit(Resource::Nproc).current.filter(|_| !geteuid().is_root());
    read_own_group_limit("pids", &["pids.max"]).into_iter().chain(user_limit).min()
}

/// The lowest of the machine's memory and the limits of the process's control groups. Other processes may share each. It
/// is `None` without Linux's `/proc`.
pub fn read_memory_limit_bytes() -> Option<u64> {
    let machine_bytes = parse_total_memory_bytes(&read_to_string("/proc/meminfo").unwrap_or_default());
    read_own_group_limit("memory", &MEMORY_LIMIT_FILES).into_iter().chain(machine_bytes).min()
}

fn parse_total_memory_bytes(meminfo: &str) -> Option<u64> {
    let size_kib: u64 = meminfo.split_once("MemTotal:")?.1.split_whitespace().next()?.parse().ok()?;
    Some(size_kib << 10)
}

fn read_own_group_limit(controller: &str, file_names: &[&str]) -> Option<u64> {
    let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    read_group_limit(Path::new("/sys/fs/cgroup"), &groups, controller, file_names)
}

/// `groups` has a line `id:controllers:path` for each hierarchy. That of cgroup v2 names no controller.
fn read_group_limit(mount_path: &Path, groups: &str, controller: &str, file_names: &[&str]) -> Option<u64> {
    let hierarchies = groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(":/"));
    let directories = hierarchies.filter(|(controllers, _)| ["", controller].contains(controllers)).flat_map(
        |(controllers, path)| Path::new(path).ancestors().map(move |path| mount_path.join(controllers).join(path)),
    );
    let paths = directories.flat_map(|directory| file_names.iter().map(move |name| directory.join(name)));
    paths.filter_map(|path| read_to_string(path).ok()?.trim().parse().ok()).min()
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
        let read_limit = |groups| read_group_limit(root.path(), groups, "pids", &["pids.max"]);
        assert_eq!(read_limit("0::/pod/container\n"), Some(300));
        assert_eq!(read_limit("3:cpu:/other\n2:pids:/absent\n"), Some(200));
        assert_eq!(read_limit("0::/\n"), None);
    }

    #[test]
    fn memory_limits_of_both_cgroup_versions_and_of_the_machine_are_read() {
        let root = tempfile::tempdir().unwrap();
        let files = [
            ("pod/memory.max", "4000\n"),
            ("pod/throttled/memory.max", "max\n"),
            ("pod/throttled/memory.high", "3000\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ];
        for (path, limit) in files {
            std::fs::create_dir_all(root.path().join(path).parent().unwrap()).unwrap();
            std::fs::write(root.path().join(path), limit).unwrap();
        }
        let read_limit = |groups| read_group_limit(root.path(), groups, "memory", &MEMORY_LIMIT_FILES);
        assert_eq!(read_limit("0::/pod/container\n"), Some(4000));
        assert_eq!(read_limit("0::/pod/throttled\n"), Some(3000));
        assert_eq!(read_limit("4:memory:/docker/container\n0::/\n"), Some(2000));
        assert_eq!(parse_total_memory_bytes("MemTotal:       2048 kB\nMemFree:  1 kB\n"), Some(2 << 20));
    }
}
