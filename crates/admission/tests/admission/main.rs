mod pool;
mod scheduler;

use quirelog_admission::SessionKey;
use quirelog_format::SessionUid;

fn get_key(index: u64) -> SessionKey {
    SessionUid(index).into()
}
