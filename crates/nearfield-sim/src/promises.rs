//! Checks the history against P1 to P5. No fault excuses a violation of P1, P3 or P4.

use nearfield_checker::{Tolerances, check_history};

use crate::function::FUNCTION_NAMES;
use crate::simulation::Simulation;

impl Simulation {
    pub fn check_promises(&mut self) {
        let history = &mut self.recorder.history;
        history.functions = FUNCTION_NAMES.map(String::from).into();
        history.executions.get_or_insert_default();
        let mut tolerances = Tolerances::default();
        tolerances.early_notice_us += self.recorder.max_progress_delay.as_micros() as u64;
        let verdict = check_history(history, &tolerances);
        assert!(verdict.is_clean(), "{verdict}");
    }
}
