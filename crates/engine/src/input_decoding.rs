//! Refuses a workflow's input whose decoding has ended a serving process. See journal/crash-attribution.md.
//!
//! The decoder is application code that runs before the workflow exists, and a start is repeated at each next owner.

use std::sync::Arc;
use std::time::Duration;

use quirelog_format::SessionId;
use quirelog_watchdog::{HangListener, SectionCrashListener, run_with_hang_timeout};

use crate::Engine;
use crate::crash_monitor::{CodeAdmission, CodeId, CrashMonitor};

struct DecoderGuard {
    monitor: Arc<CrashMonitor>,
    code: CodeId,
}

impl Engine {
    /// Runs `decode`, which decodes `input` for the workflow `name`, unless that has ended a process of this build.
    /// `session` is the start's, if this process owns it.
    pub async fn run_input_decoder(
        &self,
        session: Option<&SessionId>,
        name: &str,
        input: &str,
        decode: impl FnOnce() -> Result<(), String>,
    ) -> Result<(), String> {
        let Some(monitor) = self.resources.crash_monitor.get() else { return decode() };
        let map_version = self.membership.get_routes().map.version;
        monitor.wait_for_map_version(map_version).await;
        let is_inherited =
            session.is_some_and(|session| monitor.may_repeat_fatal_request(session, self.clock.now_ms()));
        let code = monitor.identify_input(name, input);
        let _tracking_guard = match monitor.admit_code(code.clone(), is_inherited).await {
            CodeAdmission::Untracked => None,
            CodeAdmission::Tracked(guard) => Some(guard),
            CodeAdmission::Blamed { reason } => {
                return Err(format!("workflow {name:?} cannot decode this input, since {reason}"));
            }
        };
        run_with_hang_timeout(Duration::MAX, Arc::new(DecoderGuard { monitor: monitor.clone(), code }), decode)
    }
}

impl HangListener for DecoderGuard {
    fn create_crash_listener(&self) -> Option<Arc<dyn SectionCrashListener>> {
        Some(self.monitor.create_listener(self.code.clone()))
    }

    /// The timeout is infinite: a decoder holds no lock, so one that hangs delays only its request.
    fn report_hang(self: Arc<Self>, _: Duration) {}
}
