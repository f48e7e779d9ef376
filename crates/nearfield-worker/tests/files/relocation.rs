//! A function runs from the copy of its files.

use std::os::unix::fs::symlink;

use nearfield_worker::package::{align_directory, check_redeployment, relocate_function};

use super::*;

#[test]
fn only_an_interpreter_and_unpinned_absolute_paths_stay_outside_the_copy() {
    check_whole_paths(true);
}

#[test]
fn a_version_of_an_earlier_release_relocates_the_same_whole_paths() {
    check_whole_paths(false);
}

fn check_whole_paths(relocates_embedded_paths: bool) {
    let directory = create_directory(&["run", "lib/a.py", "venv/bin/python3", "venv/pyvenv.cfg"]);
    symlink("/bin/sh", directory.path().join("shell")).unwrap();
    symlink("/bin/sh", directory.path().join("python3")).unwrap();
    let source = directory.path().to_string_lossy();
    for (command, files, expected) in [
        (
            "./run SRC/lib --x=SRC/lib/a.py",
            &["lib"][..],
            "./run /copy/lib --x=/copy/lib/a.py",
        ),
        (
            "SRC/run SRC SRC/out.log",
            &["lib"],
            "/copy/run SRC SRC/out.log",
        ),
        ("./run", &[], "./run"),
        ("./shell run", &["lib"], "./shell run"),
        ("./python3 run", &["lib"], "SRC/./python3 run"),
        ("venv/bin/python3 run", &["lib"], "SRC/venv/bin/python3 run"),
    ] {
        let command = command.replace("SRC", &source);
        let command = Vec::from_iter(command.split(' '));
        let mut config = declare_function(directory.path(), &command, Some(files));
        config.relocates_embedded_paths = relocates_embedded_paths;
        let manifest = FileScanner::default().scan_function(&config).unwrap();
        relocate_function(&mut config, "/copy".into(), &manifest).unwrap();
        assert_eq!(config.command.join(" "), expected.replace("SRC", &source));
    }

    let mut config = declare_function(directory.path(), &[], Some(&["lib"]));
    config.relocates_embedded_paths = relocates_embedded_paths;
    config.environment = [
        ("OUTPUT".into(), source.to_string()),
        ("PYTHONPATH".into(), format!("{source}:{source}/lib:/opt")),
    ]
    .into();
    relocate_function(
        &mut config,
        "/copy".into(),
        &scan_directory(directory.path()),
    )
    .unwrap();
    assert_eq!(
        Vec::from_iter(config.environment.values()),
        [&source, "/copy/:/copy/lib:/opt"]
    );
}

#[test]
fn a_script_is_pinned_under_any_name_of_its_directory() {
    for (directory, script_path) in [
        ("other/../code", "code/run.sh"),
        ("code", "current/run.sh"),
        ("current", "code/run.sh"),
    ] {
        let root = create_directory(&["code/run.sh", "other/file"]);
        symlink("code", root.path().join("current")).unwrap();
        let script_path = root.path().join(script_path);
        let command = ["sh", script_path.to_str().unwrap()];
        let mut config = declare_function(&root.path().join(directory), &command, None);
        let local = scan_declaration(&config);
        assert_eq!(local.refusal, None);
        let manifest = local.manifest.unwrap();
        align_directory(&mut config, &manifest);
        // A node has neither the directory nor its links.
        drop(root);
        relocate_function(&mut config, "/copy".into(), &manifest).unwrap();
        assert_eq!(config.command, ["sh", "/copy/run.sh"], "{directory}");
    }
}

#[test]
fn a_linked_executable_is_pinned_and_its_earlier_version_still_matches() {
    let root = create_directory(&["build/tool", "code/settings"]);
    let directory = root.path().join("code");
    for command in [&["target/tool"][..], &["target/tool", "settings"]] {
        let mut config = declare_function(&directory, command, None);
        // Without the link, the scan gives the version that release 0.5.0 pinned.
        let earlier_version = scan_declaration(&config).to_version().unwrap();
        symlink("../build", directory.join("target")).unwrap();
        let local = scan_declaration(&config);
        assert!(local.is_installed_as(&earlier_version));
        let version = local.to_version().unwrap();
        let manifest = local.manifest.unwrap();
        assert!(manifest.files.contains_key("target/tool"));

        fs::write(directory.join("target/tool"), command.concat()).unwrap();
        assert!(!scan_declaration(&config).is_installed_as(&version));
        relocate_function(&mut config, "/copy".into(), &manifest).unwrap();
        assert_eq!(config.command, command);
        fs::remove_file(directory.join("target")).unwrap();
    }
}

#[test]
fn a_path_inside_an_argument_is_relocated_or_refused() {
    let root = create_directory(&["code/run.sh", "code/lib/a", "code/other.sh", "code/out.log"]);
    let directory = root.path().join("code");
    symlink("code/run.sh", root.path().join("code-link")).unwrap();
    let source = directory.to_str().unwrap();
    for (script, expected) in [
        (
            "sh SRC/run.sh >>SRC/out.log",
            Ok("sh /copy/run.sh >>SRC/out.log"),
        ),
        (
            "x -mSRC/lib/a 'SRC/lib/'a;y",
            Ok("x -m/copy/lib/a '/copy/lib/'a;y"),
        ),
        (
            "x /mntSRC/lib SRC/lib2 $APP/out.log SRC",
            Ok("x /mntSRC/lib SRC/lib2 $APP/out.log SRC"),
        ),
        ("sh SRC/other.sh", Err("not pinned")),
        ("sh SRC-link", Err("original of a pinned file")),
        ("sh \"$APP\"/run.sh", Err("original of a pinned file")),
        ("cd SRC && sh run.sh", Err("original directory")),
        (
            "PYTHONPATH=/opt:SRC python3 -m lib",
            Err("original directory"),
        ),
    ] {
        let command = ["sh", "-c", &script.replace("SRC", source)];
        let mut config = declare_function(&directory, &command, Some(&["run.sh", "lib"]));
        config.environment.insert("APP".into(), source.into());
        let local = scan_declaration(&config);
        match expected {
            Ok(expected) => {
                assert_eq!(local.refusal, None, "{script}");
                relocate_function(&mut config, "/copy".into(), &local.manifest.unwrap()).unwrap();
                assert_eq!(config.command[2], expected.replace("SRC", source));
            }
            Err(expected) => assert!(
                local.refusal.unwrap_or_default().contains(expected),
                "{script}"
            ),
        }
    }
}

#[test]
fn a_version_cannot_move_away_from_the_directory_that_its_command_names() {
    let (first, second) = (create_directory(&["run.sh"]), create_directory(&["run.sh"]));
    let (manifest, script_path) = (scan_directory(first.path()), first.path().join("run.sh"));
    for (script, is_movable) in [("run.sh", true), (script_path.to_str().unwrap(), false)] {
        let [deployed, moved] = [&first, &second]
            .map(|directory| declare_function(directory.path(), &["sh", script], None));
        check_redeployment(&deployed, &deployed.directory, &manifest).unwrap();
        assert_eq!(
            check_redeployment(&moved, &deployed.directory, &manifest).is_ok(),
            is_movable
        );
    }
}

#[test]
fn a_function_without_files_may_enter_its_directory_only_for_output() {
    let directory = create_directory(&["run.sh", "out.log"]);
    for (script, is_refused) in [("date >> out.log", false), ("sh run.sh", true)] {
        let script = format!("cd {:?}; {script}", directory.path());
        let config = declare_function(directory.path(), &["sh", "-c", &script], None);
        assert_eq!(
            scan_declaration(&config).refusal.is_some(),
            is_refused,
            "{script}"
        );
    }
}

#[test]
fn a_version_keeps_the_relocation_rule_of_the_release_that_pinned_it() {
    let directory = create_directory(&["src/a.py"]);
    let source = directory.path().to_str().unwrap();
    let (script, option) = (format!("cd {source}/src"), format!("--x={source}/src"));
    let config = declare_function(directory.path(), &["sh", &script, &option], Some(&["src"]));
    let local = scan_declaration(&config);
    let declaration = local.to_package_version().unwrap().declaration;
    let earlier_declaration = format!("{}\n", declaration.trim_end());
    for (declaration, expected) in [
        (declaration, "cd /copy/src"),
        (earlier_declaration, &script),
    ] {
        assert_eq!(local.config.to_redeclaration(&declaration), declaration);
        let package = FunctionConfig::from_declaration(&declaration).unwrap();
        for mut config in [local.config.with_cluster_settings(&package), package] {
            relocate_function(
                &mut config,
                "/copy".into(),
                local.manifest.as_ref().unwrap(),
            )
            .unwrap();
            assert_eq!(config.command, ["sh", expected, "--x=/copy/src"]);
        }
    }
}

#[test]
fn only_a_published_package_with_the_same_files_is_adopted() {
    let directory = create_directory(&["settings"]);
    let config = declare_function(directory.path(), &["./tool", "settings"], None);
    // Without the link, the scan gives the version that release 0.5.0 pinned.
    let mut deployed = scan_declaration(&config).to_package_version().unwrap();
    symlink("/bin/sh", directory.path().join("tool")).unwrap();
    let mut local = scan_declaration(&config);
    assert!(!local.adopt_package(&deployed));
    assert_ne!(local.to_version().unwrap().digest, deployed.digest);

    deployed.state = nearfield_membership::VersionState::Published;
    assert!(local.adopt_package(&deployed));
    assert_eq!(local.to_version().unwrap().digest, deployed.digest);

    fs::write(directory.path().join("settings"), "edited").unwrap();
    assert!(!scan_declaration(&config).adopt_package(&deployed));
}

/// Returns the original files that the version pins, relative to `root`, and its command in `/copy`.
fn pin_command(root: &Path, command: &str) -> Result<(String, String), String> {
    let command = command.replace("ROOT", root.to_str().unwrap());
    let arguments = Vec::from_iter(command.split(','));
    let mut config = declare_function(&root.join("code"), &arguments, None);
    let local = scan_declaration(&config);
    local.refusal.map_or(Ok(()), Err)?;
    let manifest = local.manifest?;
    let chunks = manifest.locate_original_chunks(&config);
    let mut sources = Vec::from_iter(chunks.iter().map(|chunk| {
        chunk.read_chunk().unwrap();
        chunk.path.strip_prefix(root).unwrap().to_str().unwrap()
    }));
    sources.sort();
    relocate_function(&mut config, "/copy".into(), &manifest).unwrap();
    let mut command = config.command.join(",");
    for path in manifest.files.keys() {
        let name = path.rsplit('/').next().unwrap();
        command = command.replace(&format!("/copy/{path}"), &format!("COPY/{name}"));
    }
    let command = command.replace(root.to_str().unwrap(), "ROOT");
    Ok((sources.join(" "), command))
}

#[test]
fn a_script_outside_the_directory_is_pinned_but_the_hosts_software_is_not() {
    let root = create_directory(&[
        "code/run.sh",
        "main.py",
        "plain",
        "tool",
        "bin/job",
        "bin/python3",
        "conda/bin/conda",
        "conda/bin/job.sh",
        "conda/conda-meta/history",
    ]);
    for name in ["tool", "bin/job", "bin/python3", "conda/bin/conda"] {
        fs::write(root.path().join(name), "#!/bin/sh\n").unwrap();
    }
    for (command, sources, expected) in [
        ("python3,ROOT/main.py", "main.py", "python3,COPY/main.py"),
        ("sh,-e,ROOT/plain", "plain", "sh,-e,COPY/plain"),
        ("ROOT/tool", "tool", "COPY/tool"),
        ("../tool", "tool", "COPY/tool"),
        ("ROOT/bin/job", "bin/job", "COPY/job"),
        ("ROOT/conda/bin/job.sh", "conda/bin/job.sh", "COPY/job.sh"),
        ("cat,--x=ROOT/main.py", "main.py", "cat,--x=COPY/main.py"),
        ("cat,--x=../main.py", "main.py", "cat,--x=COPY/main.py"),
        (
            "sh,-c,exec python3 'ROOT/main.py' | sh ROOT/plain",
            "main.py plain",
            "sh,-c,exec python3 'COPY/main.py' | sh COPY/plain",
        ),
        (
            "/bin/sh,ROOT/code/run.sh",
            "code/run.sh",
            "/bin/sh,COPY/run.sh",
        ),
    ] {
        let pinned = pin_command(root.path(), command);
        assert_eq!(pinned, Ok((sources.into(), expected.into())), "{command}");
    }
    for command in [
        "ROOT/conda/bin/conda,run",
        "ROOT/bin/python3",
        "cat,ROOT/plain",
        "sh,-c,sh >> ROOT/plain",
        "sh,-c,/bin/cat > ROOT/output.py",
        "sh,-c,/bin/cat > ROOT/main.py",
    ] {
        let pinned = pin_command(root.path(), command);
        assert_eq!(pinned, Ok((String::new(), command.into())));
    }
}

#[test]
fn an_external_script_is_pinned_with_the_modules_that_it_imports() {
    let root = create_directory(&[
        "code/run.sh",
        "lib/main.py",
        "lib/first.py",
        "lib/second.py",
        "lib/native.abi3.so",
        "lib/package/__init__.py",
        "lib/package/table.csv",
        "lib/namespace/module.py",
        "lib/namespace/output.log",
        "lib/unused.py",
    ]);
    for (name, text) in [
        (
            "main.py",
            "import os, \\\n  first\nfrom package import unused",
        ),
        ("first.py", "if True: import second, first # unused"),
        (
            "package/__init__.py",
            "import native, namespace.module\n__file__",
        ),
    ] {
        fs::write(root.path().join("lib").join(name), text).unwrap();
    }
    symlink("lib/main.py", root.path().join("link.py")).unwrap();
    for script in ["lib/main.py", "link.py"] {
        let (sources, _) = pin_command(root.path(), &format!("python3,ROOT/{script}")).unwrap();
        assert_eq!(
            sources.replace("lib/", ""),
            "first.py main.py namespace/module.py native.abi3.so package/__init__.py package/table.csv second.py"
        );
    }
}

#[test]
fn an_external_script_is_refused_if_its_copy_could_lack_files() {
    let root = create_directory(&["code/run.sh", "private/raft-state"]);
    for (name, text, problem) in [
        ("module.py", "open(__file__ + '.model')", "__file__"),
        ("main.py", "import module", "module.py uses"),
        ("run.sh", ". \"$(dirname \"$0\")/settings\"", "dirname"),
        ("main.js", "require('./module')", "require"),
        ("private/main.py", "pass", "credentials or node data"),
    ] {
        fs::write(root.path().join(name), text).unwrap();
        let error = pin_command(root.path(), &format!("env,ROOT/{name}")).unwrap_err();
        assert!(error.contains(problem), "{error}");
    }
    let error = pin_command(root.path(), "python3,ROOT/only-on-nodes.py").unwrap_err();
    assert!(error.contains("No such file"), "{error}");
}

#[test]
fn an_external_script_is_refused_only_if_its_modules_can_reach_a_file_that_is_not_copied() {
    let mut failures = Vec::new();
    for (name, text, problem) in [
        ("app/paths.py", "Path(__file__).parent / 'table.csv'", None),
        ("app/paths.py", "from .. import x\nx(__file__, ...)", None),
        ("app/paths.py", "node.parent.parent", None),
        (
            "app/paths.py",
            "Path(__file__).parent.parent",
            Some("above"),
        ),
        ("app/paths.py", "Path(__file__).parents[1]", Some("above")),
        ("app/paths.py", "dirname(dirname(__file__))", Some("above")),
        (
            "app/paths.py",
            "join(dirname(__file__), '..')",
            Some("above"),
        ),
        (
            "app/paths.py",
            "x = dirname(__file__)\ndirname(x)",
            Some("above"),
        ),
        ("app/paths.py", "sys.path[0]", Some("sys.path[0]")),
        ("main.py", "import tables", None),
        ("main.py", "import app\nresources.files(app)", None),
        (
            "main.py",
            "import tables\nresources.files(tables)",
            Some("__init__.py"),
        ),
        (
            "main.py",
            "pkgutil.get_data('tables', 't.csv')",
            Some("__init__.py"),
        ),
        ("main.py", "pickle.load(file)", Some("computed name")),
        ("main.py", "import_module(name)", Some("computed name")),
        ("main.py", "import_module('app')", None),
        ("app/paths.py", "import_module(name, __package__)", None),
        ("main.py", "import app, other\npickle.load(file)", None),
        (
            "main.py",
            "import_module(\"plugin_\" + name)",
            Some("computed name"),
        ),
        (
            "main.py",
            "import_module('plugin_%s' % name)",
            Some("computed name"),
        ),
        (
            "main.py",
            "__import__('{}.x'.format(name))",
            Some("computed name"),
        ),
        (
            "main.py",
            "import_module('app' if x\n else name)",
            Some("computed name"),
        ),
        (
            "main.py",
            "import_module('ot' 'her')",
            Some("computed name"),
        ),
        ("main.py", "import_module (name)", Some("computed name")),
        (
            "main.py",
            "import_module(kind.__name__.lower())",
            Some("computed name"),
        ),
        (
            "main.py",
            "import_module('.x', package)",
            Some("computed name"),
        ),
        (
            "main.py",
            "from importlib import import_module as load",
            Some("computed name"),
        ),
        (
            "main.py",
            "map(importlib.import_module, names)",
            Some("computed name"),
        ),
        (
            "main.py",
            "exec(f'from {name} import x')",
            Some("computed name"),
        ),
        ("main.py", "runpy.run_module(name)", Some("computed name")),
        ("main.py", "util.find_spec('other')", Some("other.py")),
        (
            "main.py",
            "import_module(\n  # x\n  'other')",
            Some("other.py"),
        ),
        (
            "main.py",
            "pkgutil.resolve_name('other:x')",
            Some("other.py"),
        ),
        (
            "main.py",
            "import pickle as p\np.load(file)",
            Some("computed name"),
        ),
        ("main.py", "from joblib import load", Some("computed name")),
        ("main.py", "from importlib import import_module, util", None),
        ("main.py", "import_module('app.' + name)", None),
        ("main.py", "import_module(f'app.{name}')", None),
        ("main.py", "import_module('.' + name, package='app')", None),
        ("main.py", "import_module(\n  'app',\n)", None),
        ("main.py", "util.find_spec('numpy') # find_spec(name)", None),
        ("app/paths.py", "import_module(f'{__name__}.{name}')", None),
        (
            "app/paths.py",
            "import_module(kind.__name__)",
            Some("computed name"),
        ),
        (
            "main.py",
            "script = sys.argv[0]\nPath(script).parent",
            Some("parent"),
        ),
        ("main.py", "dirname(argv[0])", Some("dirname")),
        ("main.py", "print('usage:', sys.argv[0])\nnode.parent", None),
        ("main.py", "inspect.getfile(run)", Some("inspect.getfile")),
        ("main.py", "run.__code__.co_filename", Some("co_filename")),
        ("app/paths.py", "Path(__spec__.origin).parent", None),
        (
            "app/paths.py",
            "Path(inspect.getfile(run)).parent.parent",
            Some("above"),
        ),
        (
            "main.py",
            "File.expand_path('x', $PROGRAM_NAME)",
            Some("expand_path"),
        ),
        (
            "main.py",
            "ArgumentParser(prog=sys.argv[0], parents=[common])",
            None,
        ),
        ("main.py", "program = sys.argv[0]\nparent = {}", None),
        (
            "main.py",
            "program = sys.argv[0]\n'''Returns the parent node.'''",
            None,
        ),
        (
            "main.py",
            "program = sys.argv[0]\nnode.parent\nabspath(output)",
            Some("parent"),
        ),
        (
            "main.py",
            "a = sys.argv[0]\nb = Path(a)\nb.parents[1]",
            Some("parents"),
        ),
        (
            "main.py",
            "self.script = sys.argv[0]\ndirname(self.script)",
            Some("dirname"),
        ),
        (
            "main.py",
            "print(frame.f_code.co_filename)\nnode.parent",
            Some("parent"),
        ),
        (
            "main.py",
            "print(frame.f_code.co_filename)\nparent = {}",
            None,
        ),
        (
            "main.py",
            "def get_directory(path):\n  return dirname(path)\nscript = sys.argv[0]\nget_directory(script)",
            Some("dirname"),
        ),
        (
            "main.py",
            "script, rest = sys.argv[0], sys.argv[1:]\ndirname(script)",
            Some("dirname"),
        ),
        (
            "main.py",
            "os.path.split(frame.f_code.co_filename)[0]",
            Some("path.split"),
        ),
        (
            "main.py",
            "dirname(frame.f_code.co_filename)",
            Some("dirname"),
        ),
        (
            "main.py",
            "path = frame.f_code.co_filename\nPath(path).parent",
            Some("parent"),
        ),
        (
            "main.py",
            "database.resolve_name(name)\nself.run_module(name)",
            None,
        ),
        (
            "main.py",
            "pkgutil.resolve_name(name)",
            Some("computed name"),
        ),
        (
            "main.py",
            "[find_spec(name) for name in ('numpy', 'torch')]",
            None,
        ),
        (
            "main.py",
            "[find_spec(name) for name in ('numpy', 'other')]",
            Some("other.py"),
        ),
        (
            "main.py",
            "find_spec('plugin_' + name)",
            Some("computed name"),
        ),
        (
            "main.py",
            "module_from_spec(find_spec(name))",
            Some("computed name"),
        ),
        ("main.py", "self=$0\necho \"$self\"", None),
        ("main.py", "self=$0\ndirname \"$self\"", Some("dirname")),
        ("main.py", "self=\"$0\"\ncd \"${self%/*}\"", Some("%/")),
    ] {
        let root = create_directory(&[
            "code/run.sh",
            "lib/app/__init__.py",
            "lib/other.py",
            "lib/tables/t.csv",
        ]);
        fs::write(root.path().join("lib/main.py"), "import app").unwrap();
        fs::write(root.path().join("lib").join(name), text).unwrap();
        match (pin_command(root.path(), "env,ROOT/lib/main.py"), problem) {
            (Ok(_), None) => {}
            (Err(error), Some(problem)) if error.contains(problem) => {}
            (outcome, _) => failures.push((text, outcome)),
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn an_import_after_a_quoted_hash_sign_is_pinned() {
    let root = create_directory(&["code/run.sh", "other.py", "unused.py"]);
    let text = "if '#' in text: import other # unused";
    fs::write(root.path().join("main.py"), text).unwrap();
    let (sources, _) = pin_command(root.path(), "python3,ROOT/main.py").unwrap();
    assert_eq!(sources, "main.py other.py");
}

#[test]
fn linked_scripts_cannot_share_the_modules_of_different_directories() {
    let root = create_directory(&["code/run.sh", "a/settings.py", "b/settings.py"]);
    for name in ["a", "b"] {
        let script = root.path().join(name).join("main.py");
        fs::write(&script, "import settings").unwrap();
        symlink(script, root.path().join(format!("{name}.py"))).unwrap();
    }
    let error = pin_command(root.path(), "cat,ROOT/a.py,ROOT/b.py").unwrap_err();
    assert!(error.contains("share"), "{error}");
    let (sources, _) = pin_command(root.path(), "cat,ROOT/a/main.py,ROOT/b/main.py").unwrap();
    assert_eq!(sources, "a/main.py a/settings.py b/main.py b/settings.py");
}

#[test]
fn a_version_that_was_pinned_without_its_external_script_still_matches() {
    let root = create_directory(&["code/settings"]);
    for command in [&["sh", "../job"][..], &["sh", "../job", "settings"]] {
        let config = declare_function(&root.path().join("code"), command, None);
        // Without the script, the scan gives the version that release 0.5.0 pinned.
        let earlier = scan_declaration(&config);
        let mut package = earlier.to_package_version().unwrap();
        package.state = nearfield_membership::VersionState::Published;
        fs::write(root.path().join("job"), "true").unwrap();
        let mut local = scan_declaration(&config);
        let version = local.to_version().unwrap();
        assert_ne!(version.digest, package.digest);
        assert!(local.is_installed_as(&earlier.to_version().unwrap()));
        assert!(local.adopt_package(&package) && local.refusal.is_some());

        fs::write(root.path().join("job"), "false").unwrap();
        assert!(!scan_declaration(&config).is_installed_as(&version));
        fs::remove_file(root.path().join("job")).unwrap();
    }
}

#[test]
fn a_node_is_ready_with_a_derived_version_that_was_pinned_without_its_external_script() {
    let root = create_directory(&["code/settings"]);
    let mut config = declare_function(&root.path().join("code"), &["sh", "../job"], None);
    config.version.clear();
    // Without the script, the scan gives the version that release 0.5.0 pinned.
    let earlier = scan_declaration(&config).to_version().unwrap();
    fs::write(root.path().join("job"), "true").unwrap();
    let map = serde_json::json!({
        "cluster_id": 1, "version": 1, "lineage": [[0, 1]], "copyset_width": 1, "nodes": [],
        "copysets": [], "shard_index": [], "active_versions": {"/f": earlier.version},
        "functions": {"/f": nearfield_membership::Function { versions: vec![earlier], ..Default::default() }},
    });
    let node = serde_json::json!({
        "name": "compute-0", "role": "compute", "zone": "a",
        "ndn_address": "127.0.0.1:1", "http_address": "127.0.0.1:2",
    });
    let plan = nearfield_worker::package::plan_functions(
        &serde_json::from_value(map).unwrap(),
        &serde_json::from_value(node).unwrap(),
        &[scan_declaration(&config)],
    );
    assert_eq!((plan.assignments.len(), plan.differences), (1, Vec::new()));
}

#[test]
fn an_external_script_that_the_command_reaches_indirectly_is_refused() {
    let root = create_directory(&[
        "code/run.sh",
        "srv/main.py",
        "srv/__main__.py",
        "srv/out.log",
    ]);
    let expand = |text: &str| text.replace("ROOT", root.path().to_str().unwrap());
    for (command, is_refused) in [
        ("sh,-c,cd ROOT/srv && python3 main.py", true),
        ("sh,-c,cd ROOT; cd srv; python3 -m main", true),
        ("env,-C,ROOT/srv,python3,main.py", true),
        ("sh,-c,python3 \"$APP\"/main.py", true),
        ("sh,-c,python3 ${APP_MAIN}", true),
        ("sh,-c,python3 $APP_MAIN", true),
        ("sh,-c,python3 ../srv/main.py", true),
        ("python3,-u,ROOT/srv", true),
        ("python3,../srv/main.py,ROOT/srv", false),
        (
            "sh,-c,cd ROOT/srv && python3 ROOT/srv/main.py >> out.log",
            false,
        ),
        ("sh,-c,cd $APP && cat out.log > main.py", false),
        ("sh,run.sh,$APP/out.log", false),
    ] {
        let command = expand(command);
        let arguments = Vec::from_iter(command.split(','));
        let mut config = declare_function(&root.path().join("code"), &arguments, None);
        config.environment = [("APP", "ROOT/srv"), ("APP_MAIN", "ROOT/srv/main.py")]
            .map(|(name, value)| (name.into(), expand(value)))
            .into();
        let refusal = scan_declaration(&config).refusal;
        assert_eq!(refusal.is_some(), is_refused, "{command}: {refusal:?}");
    }
}

#[test]
fn a_refusal_for_a_scripts_text_does_not_change_the_pinned_files() {
    // Otherwise a stricter check would keep a node from matching the version that it runs.
    let root = create_directory(&["code/settings", "used.py", "other.py"]);
    let config = declare_function(&root.path().join("code"), &["env", "../main.py"], None);
    for text in ["import_module('plugin_' + name)", "inspect.getfile(used)"] {
        fs::write(root.path().join("main.py"), format!("import used\n{text}")).unwrap();
        let local = scan_declaration(&config);
        assert!(local.refusal.is_some(), "{text}");
        assert_eq!(local.manifest.unwrap().files.len(), 2, "{text}");
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the copy lacks a module")]
    fn a_module_that_a_library_imports_for_an_external_script_is_pinned_or_refused() {
        let root = create_directory(&["code/run.sh"]);
        let text = "import logging.config\n\
            logging.config.dictConfig({'version': 1, 'filters': {'a': {'()': 'filters.create'}}})";
        fs::write(root.path().join("main.py"), text).unwrap();
        fs::write(root.path().join("filters.py"), "def create(): pass").unwrap();
        if let Ok((sources, _)) = pin_command(root.path(), "python3,ROOT/main.py") {
            assert_eq!(sources, "filters.py main.py", "the copy lacks a module");
        }
    }
}
