//! Installs a function's Python requirements with uv, once for all versions that have the same.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use nearfield_membership::function::{FunctionConfig, FunctionKind};
use nearfield_package::{
    HOST_PACKAGES_QUERY, Installation, Interpreter, Package, Redirection, Requirements,
    add_host_packages, find_interpreter, get_installation_link,
};
use nearfield_transport::spawn_task;
use nearfield_wire::compute_sha256;
use nearfield_worker::RunnerOptions;
use tokio::sync::{Mutex, oneshot};

use super::sandboxed_command::run_sandboxed_command;
use super::{FunctionHost, run_blocking};
use crate::node::function_host::create_runner_options;

const MAX_INSTALLER_RUNTIME: Duration = Duration::from_secs(3600);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Guards the staging directory.
static INSTALLER_LOCK: Mutex<()> = Mutex::const_new(());

impl FunctionHost {
    /// Installs the requirements of `config` unless the node has them intact, and puts them first on
    /// its search paths. Returns `redirections` with those of the host's copies of the requirements.
    pub(super) async fn install_requirements(
        self: &Rc<Self>,
        config: &mut FunctionConfig,
        package: Arc<Package>,
        mut redirections: Vec<Redirection>,
    ) -> anyhow::Result<Vec<Redirection>> {
        let interpreter = Arc::new(self.query_interpreter(config).await?);
        let directory = match find_unshared_installation(config) {
            Some(directory) => directory,
            None => {
                (self.prepare_installation(config, package.clone(), interpreter.clone())).await?
            }
        };
        let arguments = [
            "-E",
            "-c",
            HOST_PACKAGES_QUERY,
            &directory.to_string_lossy(),
        ]
        .map(String::from);
        let host_packages = self.run_interpreter(config, arguments).await?;
        let mut activated = config.clone();
        (*config, redirections) = run_blocking(move || {
            interpreter.activate_installation(&mut activated, &package, &directory)?;
            add_host_packages(&mut redirections, &host_packages)?;
            anyhow::Ok((activated, redirections))
        })
        .await?;
        Ok(redirections)
    }

    async fn prepare_installation(
        self: &Rc<Self>,
        config: &FunctionConfig,
        package: Arc<Package>,
        interpreter: Arc<Interpreter>,
    ) -> anyhow::Result<PathBuf> {
        let (loaded_config, interpreter_path) = (config.clone(), interpreter.path.clone());
        let (requirements, installation) = run_blocking(move || {
            let requirements = Requirements::load(&loaded_config)?
                .context("the function has no `requirements`")?;
            requirements.check_interpreter(&interpreter)?;
            let inputs = requirements.compute_digest(&package.manifest);
            let key = compute_sha256(&[&inputs, interpreter.description.as_bytes()].concat());
            anyhow::Ok((requirements, Installation::link(&package, &key)?))
        })
        .await?;
        let directory = installation.directory.clone();
        if is_intact(&installation).await {
            return Ok(directory);
        }
        // The task outlives a dropped caller, so that uv is dead before the lock is free.
        let (host, config) = (self.clone(), config.clone());
        let (mut sender, receiver) = oneshot::channel();
        spawn_task(async move {
            let _guard = INSTALLER_LOCK.lock().await;
            let result = host
                .fill_installation(
                    &config,
                    &requirements,
                    &interpreter_path,
                    installation,
                    sender.closed(),
                )
                .await;
            let _ = sender
                .send(result.with_context(|| format!("uv cannot install {}", requirements.path)));
        });
        receiver.await?.map(|()| directory)
    }

    async fn query_interpreter(&self, config: &FunctionConfig) -> anyhow::Result<Interpreter> {
        let arguments = Interpreter::QUERY_ARGUMENTS.map(String::from);
        let output = self.run_interpreter(config, arguments).await?;
        let output = String::from_utf8_lossy(&output);
        Interpreter::parse(&output)
            .with_context(|| format!("the interpreter has described itself as {output:?}"))
    }

    /// Runs the function's interpreter as the function would, with its `PATH` and directory, and returns its stdout.
    async fn run_interpreter(
        &self,
        config: &FunctionConfig,
        arguments: impl IntoIterator<Item = String>,
    ) -> anyhow::Result<Bytes> {
        let searched_config = config.clone();
        let interpreter = run_blocking(move || find_interpreter(&searched_config)).await;
        let query = FunctionConfig {
            command: [interpreter.clone()].into_iter().chain(arguments).collect(),
            directory: config.directory.clone(),
            environment: config.environment.clone(),
            ..FunctionConfig::new(config.name.clone(), &config.version, FunctionKind::Program)
        };
        let output =
            run_sandboxed_command(self.create_tool_options()?, query, std::future::pending()).await;
        output.with_context(|| format!("`requirements` needs the interpreter {interpreter:?}"))
    }

    async fn fill_installation(
        &self,
        config: &FunctionConfig,
        requirements: &Requirements,
        interpreter: &str,
        installation: Installation,
        abandoned: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        if is_intact(&installation).await {
            return Ok(());
        }
        let (staged, requirements_copy, directory) = (
            installation.clone(),
            requirements.clone(),
            config.directory.clone(),
        );
        let (staging, input_path) = run_blocking(move || {
            let staging = staged.reset_staging()?;
            let input_path = requirements_copy.prepare_installer_input(&directory, &staging)?;
            anyhow::Ok((staging, input_path))
        })
        .await?;
        let target = staging.join("site-packages");
        let mut options = self.create_tool_options()?;
        options.homes_directory.clone_from(&staging);
        if let Some(sandbox) = &mut options.sandbox {
            sandbox.writable_directories.push(staging.clone());
        }
        let installer = declare_installer(
            config,
            requirements,
            &input_path,
            interpreter,
            &staging,
            &target,
        );
        let abort = async {
            tokio::select! {
                () = abandoned => anyhow!("the version is no longer deployed"),
                error = self.wait_for_space_shortage() => error,
            }
        };
        let result = run_sandboxed_command(options, installer, abort).await;
        run_blocking(move || {
            let result = result.and_then(|_| Ok(installation.commit(&target)?));
            installation.reset_staging()?;
            // An upgraded node keeps serving even if its wheels are no longer available.
            match result {
                Err(error) if installation.adopt_files()? => {
                    let directory = installation.directory.display();
                    tracing::warn!(%directory, "keeping the verified installation without its bytecode, since uv cannot replace it: {error:#}");
                    Ok(())
                }
                result => result,
            }
        })
        .await
    }

    /// Returns once the disk is down to its reserved space, even without unused packages.
    async fn wait_for_space_shortage(&self) -> anyhow::Error {
        let check_space = || {
            let store = self.packages.store.clone();
            run_blocking(move || store.check_space(0))
        };
        loop {
            if check_space().await.is_err() {
                self.delete_unused_packages(Duration::ZERO).await;
                if let Err(error) = check_space().await {
                    return error.into();
                }
            }
            tokio::time::sleep(SPACE_CHECK_INTERVAL).await;
        }
    }

    /// A tool gets neither the cluster's addresses nor a token.
    fn create_tool_options(&self) -> anyhow::Result<RunnerOptions> {
        let gateway = self.reactor.inspect(|driver| driver.gateway.clone());
        Ok(RunnerOptions {
            environment: Vec::new(),
            gateway: None,
            ..create_runner_options(&self.context, gateway)?
        })
    }
}

async fn is_intact(installation: &Installation) -> bool {
    let installation = installation.clone();
    run_blocking(move || installation.is_intact()).await
}

/// Release 0.4.0 installed into the package. Its wheels may have had no hashes, so only those files
/// are certain to be the version's code.
fn find_unshared_installation(config: &FunctionConfig) -> Option<PathBuf> {
    let executable = config.command[0].as_str();
    let is_python = executable.rsplit('/').next()?.starts_with("python");
    let python = if is_python { executable } else { "python3" };
    let key = compute_sha256(format!("{python}\0{}", config.requirements.as_ref()?).as_bytes());
    Some(get_installation_link(&config.directory, &key)).filter(|path| path.is_dir())
}

fn declare_installer(
    config: &FunctionConfig,
    requirements: &Requirements,
    input_path: &Path,
    interpreter: &str,
    staging: &Path,
    target: &Path,
) -> FunctionConfig {
    let mut command = Vec::from_iter(["env", "-u", "UV_NO_VERIFY_HASHES"].map(String::from));
    if requirements.is_self_contained() {
        command.extend(["-u", "UV_FIND_LINKS"].map(String::from));
    }
    // A build could give each node other bytes, so only wheels are accepted.
    let arguments = "uv pip install --quiet --no-deps --no-build --no-cache --compile-bytecode";
    command.extend(arguments.split(' ').map(String::from));
    // Otherwise uv ignores the hashes of a line that allows several versions.
    command.extend(
        requirements
            .requires_hashes()
            .then(|| "--require-hashes".into()),
    );
    command.extend([
        requirements.get_settings_option(),
        format!("--python={interpreter}"),
        format!("--requirements={}", input_path.display()),
        format!("--target={}", target.display()),
    ]);
    let environment = [
        ("TMPDIR", &*staging.to_string_lossy()),
        ("PYTHONNOUSERSITE", "1"),
        // The default mode compares modification times, which a shared file does not keep.
        ("PYC_INVALIDATION_MODE", "UNCHECKED_HASH"),
    ]
    .map(|(name, value)| (name.to_owned(), value.to_owned()));
    FunctionConfig {
        command,
        directory: config.directory.clone(),
        environment: environment.into(),
        max_runtime: MAX_INSTALLER_RUNTIME,
        ..FunctionConfig::new(config.name.clone(), &config.version, FunctionKind::Program)
    }
}
