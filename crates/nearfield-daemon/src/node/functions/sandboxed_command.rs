//! Runs one of the node's own commands in the sandbox, because it reads what functions can write.

use anyhow::{anyhow, bail};
use bytes::Bytes;
use nearfield_membership::function::FunctionConfig;
use nearfield_worker::{Event, Execution, ExecutionResult, Runner, RunnerOptions, StartError};
use tokio::sync::mpsc;

/// An empty map in CBOR.
const EMPTY_PARAMS: &[u8] = &[0xa0];

/// Runs the program `config` once and returns its stdout. If `abort` ends first, this kills the
/// program and fails with that error. Either way no process is left when it returns.
pub(super) async fn run_sandboxed_command(
    mut options: RunnerOptions,
    config: FunctionConfig,
    abort: impl Future<Output = anyhow::Error>,
) -> anyhow::Result<Bytes> {
    // A runner empties its scratch directory, which this one does not use.
    options.scratch_directory.push("unused");
    let (sender, mut execution_results) = mpsc::channel(1);
    let mut runner = Runner::new(options, move |event| {
        if let Event::Ended {
            execution_result, ..
        } = event
        {
            let _ = sender.try_send(execution_result);
        }
    });
    runner.add_function(0, config)?;
    let execution = Execution {
        traceparent: None,
        id: 0,
        params: EMPTY_PARAMS.into(),
        blobs: Vec::new(),
    };
    runner.start(0, [execution]);
    let execution_result = tokio::select! {
        execution_result = execution_results.recv() => execution_result.expect("the runner has the sender"),
        error = abort => {
            runner.cancel(0);
            execution_results.recv().await;
            return Err(error);
        }
    };
    match execution_result {
        ExecutionResult::Result(output) => Ok(output),
        ExecutionResult::Error(message)
        | ExecutionResult::Transient(message)
        | ExecutionResult::Crashed(message)
        | ExecutionResult::NotStarted(StartError::Other(message)) => Err(anyhow!(message)),
        execution_result => bail!("the command ended as {execution_result:?}"),
    }
}
