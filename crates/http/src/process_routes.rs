//! The routes that name no session.

use http::HeaderValue;
use http::header::CONTENT_TYPE;
use http::request::Parts;
use quirelog_api::EmptyReply;
use quirelog_api::cluster::HealthReply;
use quirelog_engine::error::{Error, Result};
use quirelog_service::{Grant, SearchError, SessionService, parse_json};

use crate::headers::{CHANGE_SEQUENCE, read_integer_header};
use crate::openapi::build_document;
use crate::query::parse_query;
use crate::response::{Response, build_json_response, build_search_problem_response};
use crate::route::Route;

/// Serves a route that takes no body and no memory, so that it answers under overload too. Returns `None` for any other.
/// `service` is an error until the process has joined the cluster.
pub fn serve_probe(route: Route, service: Result<&SessionService>) -> Result<Option<Response>> {
    Ok(Some(match route {
        Route::CheckHealth => build_json_response(&HealthReply { status: "ok".into() }),
        Route::CheckReadiness => build_json_response(&service?.check_readiness()?),
        Route::GetMetrics => {
            let _ = service.map(SessionService::describe_availability);
            let mut response = Response::new(quirelog_process::install_metrics().render().into());
            response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; version=0.0.4"));
            response
        }
        Route::GetOpenapiDocument => build_json_response(&build_document()),
        Route::ArmFaultPoints if !quirelog_faults::IS_ENABLED => {
            return Err(Error::not_found("this build has no fault points"));
        }
        _ => return Ok(None),
    }))
}

pub async fn dispatch_request(
    service: &SessionService,
    grant: &Grant,
    route: Route,
    Parts { uri, headers, .. }: &Parts,
    body: &[u8],
) -> Result<Response> {
    let sequence = read_integer_header(headers, CHANGE_SEQUENCE)?;
    let decode_name = || route.decode_parameter(uri.path(), "{name}");
    Ok(match route {
        Route::ListSessions => build_json_response(&service.list_sessions(grant, &parse_query(uri)?).await?),
        Route::SearchWorkflows => match service.search_workflows(grant, &parse_query(uri)?).await {
            Ok(page) => build_json_response(&page),
            Err(SearchError { error, next_cursor: Some(cursor) }) => build_search_problem_response(error, &cursor),
            Err(SearchError { error, next_cursor: None }) => return Err(error),
        },
        Route::ListWorkers => build_json_response(&service.list_workers(grant).await),
        Route::ListMigrations => build_json_response(&service.list_migrations(grant)),
        Route::RegisterMigrations => build_json_response(&service.register_migrations(grant, parse_json(body)?).await?),
        Route::GetSlotMap => build_json_response(&service.get_slot_map(&parse_query(uri)?)),
        Route::GetCluster => build_json_response(&service.get_cluster_status(grant).await?),
        Route::GetClusterActivity => build_json_response(&service.get_cluster_activity(grant).await?),
        Route::GetServerActivity => build_json_response(&service.get_server_activity(grant)?),
        Route::AllocateChangeSequence => build_json_response(&service.allocate_change_sequence(grant).await?),
        Route::SetReplicaCount => {
            build_json_response(&service.set_replica_count(grant, sequence, parse_json(body)?).await?)
        }
        Route::SetHotBudget => build_json_response(&service.set_hot_budget(grant, sequence, parse_json(body)?).await?),
        Route::SetClusterVersion => {
            build_json_response(&service.set_cluster_version(grant, sequence, parse_json(body)?).await?)
        }
        Route::ConfigureBackup => {
            build_json_response(&service.configure_backup(grant, sequence, parse_json(body)?).await?)
        }
        Route::SkipBucketCheck => build_json_response(&service.skip_bucket_check(grant).await?),
        Route::ReleaseWorkflows => build_json_response(&service.release_workflows(grant).await?),
        Route::GetStore => build_json_response(&service.get_store_status(grant, &decode_name()?).await?),
        Route::AddStore => {
            build_json_response(&service.add_store(grant, sequence, &decode_name()?, parse_json(body)?).await?)
        }
        Route::DrainStore => build_json_response(&service.drain_store(grant, sequence, &decode_name()?).await?),
        Route::RemoveStore => build_json_response(&service.remove_store(grant, sequence, &decode_name()?).await?),
        Route::DrainServer => build_json_response(&service.drain_server(grant, sequence, &decode_name()?).await?),
        Route::RemoveServer => build_json_response(&service.remove_server(grant, sequence, &decode_name()?).await?),
        Route::DescribeProcess => build_json_response(&service.describe_process(grant)?),
        Route::ValidateStart => build_json_response(&service.validate_start(grant, &parse_json(body)?).await?),
        Route::ArmFaultPoints => {
            quirelog_faults::arm_points(parse_json(body)?);
            build_json_response(&EmptyReply {})
        }
        _ => return Err(route.reject_dispatch()),
    })
}
